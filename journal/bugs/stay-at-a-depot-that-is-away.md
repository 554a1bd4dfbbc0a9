# A sensor's stay at a depot that is away was left out of its record

**How it showed.** A review moved a sensor to a depot, cut that off, and moved the sensor on. `record` had 10 of its 30 readings and said nothing, the report had it 100% on record, and the history was not `incomplete`.
With no root or fleet, `record` and `report` also went by the old depot until the new one had archived a reading. And with no archive, a history lacked all from before a move without a word.

**Cause.** The archive knew that a sensor had been at a depot only from its readings there.

**Fix.** The archive keeps each move, as an empty object `moves/SENSOR/DEPOT/TIME`. The roots ask a hub to store those, and another every 10 s until one has (`root/state/moves.rs`). So moves from before an upgrade are stored too.
A reader doubts whatever a depot has not archived of its stay. If that depot may not have heard that the sensor left, the stay lasts until the sensor's next reading elsewhere. The roots also mark a history
as `incomplete` by themselves, if it overlaps a stay that is not archived.

**Tests.** `a_stay_at_a_depot_that_is_away_is_named_once_the_sensor_has_moved_on`, `a_stay_between_two_at_another_depot_is_a_doubt_until_it_is_archived`, `so_it_does_with_no_fleet_once_the_move_is_stored` and
`with_no_archive_a_history_is_incomplete_from_before_its_sensor_moved`.

**Cost.** Two messages, a field in the roots' state, an object for each move, and one more listing for each sensor that is read. A move that is made while the archive is down is stored when it is back, so until
then only a root or a fleet can tell of it.

**Found by a tester of the fix.** `record` named such a stay only if it was given `--to`. And no arrival was stored when a restore took a sensor back. Three patches had a reader guess that, and each left a neighbouring case open.
[Storing the way back](stays-around-a-restore.md) has replaced them.
