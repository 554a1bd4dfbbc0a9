# Kept readings were rejected if their sensor came and was retired in one outage

**Found by** the test of [an earlier fix](new-sensors-kept-messages-dropped.md).

**How it showed.** A cut-off depot kept a message of a sensor that had been moved there. The sensor was then retired. When the depot heard of both, it rejected the reading.

**Cause.** A queued or kept reading counts if it is dated before its log heard of the retirement. A depot logged that news at its first free log time, and a depot that is cut off seals nothing. So a quiet one dated it at the start of its outage.

**Fix.** `seal_old_fleet` seals to the present before any config that retires a sensor, as it already did at depots with a `period`.

**Cost.** One seal. What a broker queued for such a sensor until its depot heard now counts, as it does if it is posted there.

**Test.** `a_kept_message_counts_though_its_sensor_is_retired_in_the_same_outage`.
