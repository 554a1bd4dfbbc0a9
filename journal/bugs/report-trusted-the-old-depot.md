# After a move, the report went by the sensor's old depot

**How it showed.** A tester moved a slow sensor to a depot that was then cut off, and logged 25 °C there. The report had it in range, and 100% on record.

**The cause.** The archive knows only the depots that have stored a reading of a sensor. The old one went on archiving, so nothing seemed to be outstanding.

**The fix.** The report tells the archive where the fleet has each sensor now. That depot's losses, and what it has yet to archive, count from the sensor's last readings elsewhere.

Without a fleet it asks a root, and so does `record`. A review of the fix found that it missed a sensor that had moved back, since that depot had earlier readings of it. The present depot now counts unless it has the last ones.

**Tests.** `a_record_reaches_no_further_than_the_depot_that_its_sensor_has_moved_to`, `so_it_does_if_the_sensor_had_been_there_before` and `a_record_says_that_the_depot_which_its_sensor_has_moved_to_is_not_archived`.

With neither a fleet nor a root, they now go by [the moves that the archive keeps](stay-at-a-depot-that-is-away.md).
