# With `pick`, two series counted as one sensor

**Found by** an outside test of clients and connectors, in release 0.6.0.

**How it showed.** A probe in the air and one on the coil both counted as a freezer, whose maximum was 25 for -19.

**Cause.** A claim is a line with the value 0, and is read again to find who holds the sensor. That fitted no `pick`, so the sensor always seemed free.

**Fix.** A claim is read for its names alone.

**Test.** `a_second_series_is_refused_where_a_value_is_picked_from_a_text`.

**Cost.** None.
