# `latest` went back to a reading that a backup had brought back

**How it showed.** A tester found it. A door opened, and closed a second later. Damage took the opening, and the closing counted. Once the backup was put back the door was shown as open, and `breached` was raised.

**Cause.** `latest` starts afresh at a reset, and the revived reading was the first to count after it. Only excursions took note that a newer one had counted before.

**Fix.** A revived reading that is older than its sensor's floor is left out of `latest`, of rows over it and of the drill-down, and the sensor is `silent` until it next reads, like any other after a reset.
It counts in windows as before. The evaluator reads those times from the settlement whenever it has the log, so nothing new is saved. The simulator's oracle demands the same.

**Test.** `a_reading_that_a_backup_brings_back_is_in_latest_only_if_no_newer_one_has_counted`.

**Cost.** Where the floor is only the root's bound, a sensor may be left out though its revived reading was its last.

## What is left

If damage takes the very end of the log, that log forgets the readings, and a backup that ends with them has more than the two logs share. They then count as early readings, like those of a depot whose place
a copy had taken. For those [the contract makes the last one the sensor's `latest`](../bugs/excursions-of-a-displaced-depot.md). Our first version left out every early reading under its floor, which breaks that rule.
A saved settlement does not say which early readings had been listed as lost, so telling them apart needs a new field in the note. We have not built that.
`known_issue_a_backups_last_reading_is_the_latest_though_a_newer_one_counted_after_damage_took_it` shows it.
