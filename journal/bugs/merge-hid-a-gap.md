# After a merge, a report showed a moved sensor's missing readings as 100% on record

**How it showed.** A tester moved a fridge off a depot that was cut off, where it had read 25 °C. The report had the gap until the new depot's objects were merged, and none afterwards. The history was no longer `incomplete`.

**Cause.** A sensor's stay at a depot was taken from the first and last times of its blocks. Those are the times of all the block's sensors, and after a merge they span an hour or a day. So the stay at the new depot
seemed to begin before the old one was cut off.

**Fix.** For a sensor that has been at several depots, the reader decodes the blocks at the ends of each stay, and those in which it was moved, and goes by its own times.

**Test.** `a_merge_does_not_hide_what_a_depot_had_not_archived_when_its_sensor_left`.

**Cost.** About two blocks more for each depot that such a sensor has been at. If a depot that it has left is gone for good, the time before its first reading in a period is more often called unarchived.
