# The chart of a sensor that had come back left out its upload

**Found by** an outside test of clients and connectors, in release 0.6.0.

**How it showed.** A logger left its depot, came back, and uploaded an hour that it had missed before. All of it counted, but the depot's `history` of that hour was empty, and not `incomplete`, for good.

**Cause.** The log was read only to the first reading past the period, and then searched for late ones. A new stay's readings are in order, though they may be older than the former stay's.

**Fix.** It is read until each stay has passed the period, or has no more readings.

**Test.** `the_chart_of_a_sensor_that_has_come_back_has_what_it_uploads_of_its_first_stay`.

**Cost.** Such a chart reads on to the first reading of the later stay, in the same pieces.
