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

**Found by a tester of the fix.** `record` named such a stay only if it was given `--to`. And no arrival is stored when a restore takes a sensor back, so an undone stay was either hidden or, for a depot's later losses, never ended.
A last stay now ends at the sensor's next reading elsewhere, and two arrivals in a row at one depot put the one before in doubt in between. The tests are
`a_stay_that_a_restore_has_undone_ends_with_the_sensors_next_reading_elsewhere` and `a_sensor_that_arrives_at_a_depot_twice_in_a_row_was_back_at_the_one_before_in_between`.

**Found by reading.** If the next move after a restore was to a third depot, nothing in the archive showed the stay in between. The roots cannot know which moves a restore has undone, and an arrival for every
sensor would be too many. So a sensor's first move after a restore is stored with its departure: an arrival at the depot that it leaves, one millisecond earlier. A reader takes it to have been there at any time since the arrival
before. That holds through several restores of one backup, as the time of the restore would not. It costs one more object for such a move. The tests are
`a_stay_between_a_restore_and_a_move_to_a_third_depot_is_named_while_its_depot_is_away`, `a_stay_between_a_restore_and_a_move_to_a_third_depot_is_a_doubt_until_it_is_archived` and `a_restore_that_has_undone_no_move_casts_no_doubt`.

**Still open, by reading.** Until that next move, only a root or a fleet can say that the sensor is back. Neither of two fixes has been built. An arrival for every sensor at each restore would be tens of thousands of objects.
To doubt every earlier depot after a sensor's last reading would bring back [false doubts](retired-depot-doubted-for-ever.md). The test is `known_issue_the_archive_alone_does_not_show_that_a_restore_has_taken_a_sensor_back`.
