# A byte order mark locked a sensor out

**Found by** an outside test of gateways, with no fault.

**How it showed.** After a file that was saved on Windows, every plain line was rejected as a second measurement that looked like the first. JSON with a mark was refused as "expected value".

**Cause.** The mark was read as part of the first line's measurement.

**Fix.** One function takes it off for lines, JSON and mapped messages, and decodes UTF-16. A series that 0.4.0 stored with a mark is read without it.

**Cost.** None.

**Tests.** `a_byte_order_mark_changes_nothing`, `a_series_of_release_0_4_keeps_its_sensor_and_takes_the_tags_of_its_next_line`.
