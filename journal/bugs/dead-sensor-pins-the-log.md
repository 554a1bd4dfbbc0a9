# A dead sensor kept its depot's log from being trimmed

**How it showed.** One sensor fell silent and was not retired. Nothing after its last day was ever trimmed, so in the end the disk filled, and the depot answered 507 to all the others.

**The cause.** Any `for` of up to a day may be asked for at any time, so each working sensor's last day is kept. A log is trimmed only from its start.

**The fix.** When the disk runs short, a sensor that has been silent since a day before the retention ends gets a *remnant*: that day of its readings, in a file of its own. It then no longer holds the log. Going back
through a sensor's readings carries on in its remnant where the log ends (`follow_chains` in `query/src/evaluator/latest.rs`), so new queries and rules see what they would have seen.

**Tests.** `a_dead_sensor_does_not_keep_a_disk_that_is_short_of_room_from_being_trimmed` and `a_remnant_outlasts_damage_to_either_of_its_files`.

**Cost.** About 0.8 MB for a sensor that read every second, with the copy. Those readings, which are past their retention, are no longer in the depot's export. That is why nothing is done while there is room. A disk that something else
fills to the last byte at once has no room for a remnant, and its sensor has to be retired.
