# A depot that was closed dropped the kept readings of a new sensor

**Found by** an outside test of gateways and clients.

**How it showed.** In one outage a sensor was added, and its depot closed. 0 of 8 counted, and nothing was pending or lost.

**Cause.** The depot reported its retirement, and was let go, before the roots had said when the sensor was added.

**Fix.** A depot whose last sensor has gone holds its report until its kept readings are logged, and may ask the roots meanwhile (`closes_on_kept`).

**Cost.** A closure can take a second or two more. It waits for as long as the file of kept messages cannot be read.

**Test.** `a_kept_reading_counts_though_its_depot_is_closed_in_the_same_outage`.
