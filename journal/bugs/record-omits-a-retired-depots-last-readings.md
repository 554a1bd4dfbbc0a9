# A record omitted what a retired depot had handed over

**Found by** an outside test of records.

**How it showed.** A depot was retired while cut off, logged a thaw, and came back. While the store took no writes, `record` and `ask` gave no readings and no lack.

**Cause.** The archive took that log to end at the retirement, and the commands asked the root only about working depots.

**Fix.** Hubs [look through their copies](../what-a-record-lacks.md) of every depot that a sensor has been at, as far as it is covered.

**Cost.** [That of the question](../what-a-record-lacks.md).

**Test.** `a_late_reading_is_named_until_it_is_archived_wherever_its_sensor_has_gone`. It retires the sensor, which goes the same way. The retired depot was rerun from outside.
