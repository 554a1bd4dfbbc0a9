# A depot of 65,535 sensors panicked the root, and itself

**How it showed.** With as many sensors as the documents allow, no root gave a snapshot, and a drill-down ended the depot.

**Cause.** Open ranges of 16-bit sensor numbers overflowed one step past the last sensor.

**Fix.** Those ranges, and two more like them, are closed.

**Tests.** `a_depot_may_have_as_many_sensors_as_the_documents_say`.

**Cost.** None.
