# A dead sensor kept its depot's log from being trimmed

**How it showed.** One sensor fell silent and was not retired. Nothing after its last day was ever trimmed, so in the end the disk filled, and the depot answered 507 to all the others.

**The cause.** Any `for` of up to a day may be asked for at any time, so each working sensor's last day is kept. A log is trimmed only from its start.

**The fix.** When the disk runs short, a sensor that has been silent since a day before the retention ends gets a *remnant*: that day of its readings, in a file of its own. It then no longer holds the log. Going back
through a sensor's readings carries on in its remnant where the log ends (`follow_chains` in `query/src/evaluator/latest.rs`), so new queries and rules see what they would have seen.

**Tests.** `a_dead_sensor_does_not_keep_a_disk_that_is_short_of_room_from_being_trimmed` and `a_remnant_outlasts_damage_to_either_of_its_files`.

**Cost.** About 0.8 MB for a sensor that read every second, with the copy. Those readings, which are past their retention, are no longer in the depot's export. That is why they are not trimmed while there is room.

**Found in review.** The remnant was made only once room was short, so a disk that something else filled at once had none for it. It is now made as soon as the sensor holds the log, and used when room is short.
The test is `a_dead_sensor_does_not_keep_a_disk_that_fills_at_once_from_being_trimmed`.

A disk that is full before then spends its reserve on a remnant, if that is small and is the only one missing, since trimming then gives the room back. The test is
`a_sensor_that_dies_as_the_disk_fills_gets_its_remnant_from_the_reserve`.

**What is left** is such a disk, with no copies to give up, and a remnant of over 3,000 readings or several that are missing. Spending the reserve on those would leave none for the note that retires the sensors.
A reserve for every sensor's remnant would take 0.8 MB each. Trimming without one would have the next query with `for` reset the depot.

**Since then** [remnants have gone](../rebasing-a-log.md#remnants-went), since what is trimmed can be fetched.
