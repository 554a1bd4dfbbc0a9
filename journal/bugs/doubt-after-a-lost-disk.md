# A reading just after its sensor's last covered one did not count after a lost disk

**How it showed.** The simulator found it. One sensor's readings came half a second behind another's. After the disk was lost, its next reading was rejected, or listed in `lost` by an old copy.

**Cause.** The root has only a bound on each sensor's last time, which may be 1.5 s too high. Exact times would take 3% of raw volume at its door.

**Fix.** Each report gives the hub the exact times of the sensors whose bounds are not exact. The hub passes them on only when it parks the depot, which it does before any reset.

**Test.** `an_old_copy_counts_a_reading_that_is_just_newer_than_the_last_covered_one`.

**Cost.** A field in the depot's report. With [the sums](../replaced/resent-readings-not-archived.md), steady uplink in `bench calm --hubs 1` went from 104.1 to 106.5 B/s, and from 115.0 to 117.2 with the hard
workload. Sensors that keep no steady pace cost about a byte each in every report, which was not measured. Parking a depot sends the root about two bytes for each such sensor.

**What is left.** If the hub loses its memory before it has parked the depot, the exact times are nowhere, and only the root's bounds are left. No fix for that is possible within the traffic limit. A
report names at most 256 sensors, those with the loosest bounds, so that it cannot fill a slow link.
