# A restarted root fell silent long after it was ready

**How it showed.** Three depots with clocks a minute fast went offline, and the root restarted. Later it answered 503 for 30 s, with no new fault.

**Cause.** A root waits for a depot whose coverage is recent but was confirmed under a leader whose clock it does not know. Coverage from the future
becomes recent when time reaches it, however long ago the depot left.

**Fix.** The root does not wait for a depot that the state has not heard from for longer than it could be fresh.

**Test.** `a_restarted_root_does_not_fall_silent_as_its_time_passes_a_depot_that_left_with_its_clock_ahead`.

**Cost.** None.
