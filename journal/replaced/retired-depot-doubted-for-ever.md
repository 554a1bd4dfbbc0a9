# A depot that was retired cleanly cast doubt on its former sensors for ever

> **Replaced.** Last present in release 0.3.0. A move now [fixes one time](../moved-sensors.md), and depots ask each other what has counted.

**How it showed.** A tester moved a sensor, let its old depot archive everything, and retired that. Histories of much later periods were `incomplete`, and `record` said that the old depot's part was not archived.

**Cause.** A depot may not have heard that a sensor has left it, so it is in doubt until the sensor reads elsewhere. The reader looked for that reading only within its period. So the time before the first one there was always in doubt.

**Fix.** If an earlier depot has archived nothing of the period, the reader looks before it for a reading at the depot to which the sensor was last moved: a minute back, then an hour, then two days.
That the old depot is archived past the move would not do alone, since it may have died halfway through a backlog.

The doubt stays if there is no such reading. With neither a root nor a fleet, `record` still names the old depot, and so does a report of a period with no readings, since a restore may have put the sensor back there.

**Tests.** `a_depot_that_is_gone_casts_no_doubt_once_its_sensor_has_read_at_the_next` and `until_then_it_does`.

**Cost.** Up to three more searches of the archive, for such sensors only.

**Found by a tester of the fix.** It also cleared a depot that was cut off, and had never heard of the move. A gateway fell back to that for one warm reading, and the history was not `incomplete`.
The old depot must now be archived past the move too, which costs one more search for each such depot and move.

**The same tester's report was still 100% on record.** The doubt ended at the sensor's first reading of the period at its new depot, though a gateway can fall back later. A depot that is not archived past the move is now in doubt
for all later times, until it is archived or retired. The archive keeps retirements for that, as `retired/DEPOT/TIME`. With no archive, the roots mark a history in the same way until that depot has the new fleet.
The tests are `a_depot_that_has_not_heard_of_a_move_is_doubted_until_it_is_retired` and `a_depot_that_never_heard_of_a_move_is_doubted_though_the_sensor_has_read_at_the_next`.

That has a cost. A sensor that is moved away from a dead depot has a gap in its report until that is retired. After any move, its record is doubted until the old depot's next piece is stored.

**A tester of that fix** found that the report ignored the new doubt, and that it even hid a loss at the new depot. Two readings inside one doubted stretch were taken for late uploads, and the wait between them was on record.
That no longer holds where the doubt is another depot's. `record` with no `--to` also named the new depot, up to the year 9999, and now stops where the archive does.
The test is `readings_at_one_depot_do_not_excuse_a_report_from_doubting_another`.

**A tester of those two fixes** found a fault in each:
[readings that were sent again were a gap](../bugs/resent-readings-of-a-middle-stay.md), and [a restore could leave a doubt with no end](../bugs/depot-retired-again-by-a-restore.md).

## What is left

The archive knows when the roots moved a sensor, and not when its depot heard. So once a depot is retired, or is accounted for past the move, the doubt ends at the sensor's next reading elsewhere.
That is too soon if a gateway fell back to it later, and it was then retired, lost its disk, or stopped halfway through its backlog.

For a depot that never comes back with its disk, nothing can tell whether it took such readings. To doubt its whole outage would leave a gap for good in the record of every sensor that was moved from a dead depot.
For one that stops halfway, each piece would have to say which fleet it was logged under. Fleets are numbered afresh after a restore and pieces have a released format, so that was not built.
The test is `known_issue_a_depot_that_heard_of_a_move_late_is_not_doubted_once_it_is_archived_past_that`.

A tester also found that a depot which was retired and brought back still counts as retired, for the sensors that it had before. To count only retirements after the move would doubt it for ever, if a sensor was retired with it
and added elsewhere later. The archive would have to keep returns too, which has not been built. The test is `known_issue_a_depot_that_was_retired_and_brought_back_is_not_doubted_for_a_move_that_it_never_heard_of`.
