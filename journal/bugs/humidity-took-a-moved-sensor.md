# After a move or a lost disk, the humidity took the sensor

**Found by** an outside test of gateways.

**How it showed.** The next line after either was a humidity of 55. It counted, and the temperatures after it were rejected.

**Cause.** Which series had the sensor was known only to one disk.

**Fix.** The roots keep a copy, and a depot asks for it: see [the decision](../which-series-a-sensor-is.md). We first meant to ask after a `Reset` in the log, but an ordinary lost disk logs none. The sign is now a log that was rebased, or that came to an empty disk.

**Cost.** Three kinds of relayed message, a map in the roots' state, and 503 for a round trip.

**Tests.** `a_sensor_keeps_its_series_through_a_lost_disk_and_a_move`.
