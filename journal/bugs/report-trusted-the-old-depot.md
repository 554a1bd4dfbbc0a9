# After a move, the report went by the sensor's old depot

**How it showed.** A tester moved a slow sensor to a depot that was then cut off, and logged 25 °C there. The report had it in range, and 100% on record.

**The cause.** The archive knows only the depots that have stored a reading of a sensor. The old one went on archiving, so nothing seemed to be outstanding.

**The fix.** The report tells the archive where the fleet has each sensor now. That depot's losses, and what it has yet to archive, count from the sensor's last readings elsewhere.

**Test.** `a_record_reaches_no_further_than_the_depot_that_its_sensor_has_moved_to`.

**What is left.** `record` has no fleet and asks no node, and the archive of a sensor that has moved is the same as that of one that has stopped. Telling them apart needs a new kind of object, by which the old depot says where
a sensor has gone. A depot is not told that.
