# A backup that was put back after damage did not make that good

**How it showed.** Damage destroyed readings, and a backup that had them was put back. Those that were listed in `lost` still did not count, and those that had counted stayed out of the archive.

**The cause.** The backup took all that it had in common with the damaged log for counted, and all before `archived_to` for archived. Nothing told it otherwise.

**The fix.** The root remembers the ranges that were lost and those that the archive passed over (`protocol/src/harm.rs`), and tells a depot that is reset.

- Holes in the archive that the disk can fill are sent before `archived_to` moves on.
- Readings in a range that damage took are logged again, and count at their new log time (`depot/revival.rs`). The range stays in `lost`, since what "covered to T" has meant never changes.
  Cursors say where that began, so that the same backup, put back once more, knows what it has to archive.
- A log that is damaged at its end goes on as if the lost batches had never been in it, so its marks are short. A backup took such a mark for the whole era, and counted the readings after the damage twice.
  With real processes and 130 readings, that gave a sum of 846,368 for 715,520, under the right count. It now goes by the root's bounds, and the sum is right.
- That went by the ranges in `lost`. A review of the fix found that it missed damage to covered readings, which lists none, and a backup that lacks just as many readings as the damage took, whose mark is then the same.
  Cursors now name the gap that left their marks short, and a log without that gap takes none of those marks for its own.
- A further review found that any damage in the newest segment leaves marks short, and that the backup then took the two logs to part as many readings too early as were lost. It so revived none unless it had more
  than that after them. It now adds its own readings in the listed range to the mark: see `a_backup_brings_back_forgotten_readings_though_it_has_fewer_after_them`.
- A log that forgets readings may take them again from a gateway, so a backup revived one only if it had a later reading of that sensor. Its last ones stayed in doubt. A depot now names the first readings that it
  counts after such damage, as in a tally, and the root keeps each sensor's first (`protocol/src/firsts.rs`). A lost reading that is older than that was not taken again, and counts.
- A tester found that a restart after the damage had been reported ended the lists, since the next process did not know that they were wanted. Each start now goes on with them from the cursor, until 20,000 readings
  have counted since the damage: see `a_backup_brings_back_its_last_readings_though_the_depot_restarted_before_their_sensor_read_again`.
- Only the last era's losses were made good, so a backup brought back nothing once an empty disk had stood in for a while. It now goes by the last era that it has a part in, and asks the later ones
  as it would of any reading: see `a_backup_brings_back_readings_that_were_lost_before_an_earlier_reset`.

**Tests.** Those in `sim/cases/short_marks.rs`, `a_backup_brings_back_readings_that_were_listed_as_lost`, `a_backup_fills_a_hole_that_damage_left_in_the_archive`,
`nothing_that_follows_the_return_of_a_backup_counts_a_revived_reading_twice` and `a_backup_does_not_take_a_damaged_logs_short_mark_for_all_that_counted`.

**Cost.** Up to 64 ranges for each depot in the roots' state, and in the welcome of a reset. That depot reads its log from the first revived reading on, a few times. The firsts take up to 30 kB more for
each era that had damage, and the depot sends a tally after it even if it restarted at once, and at each further start in the next 20,000 readings.

**What is left.**

- A damaged log may have forgotten a reading and taken it again from a gateway. Only damage in the newest segment does that, and cursors say when it has. Otherwise every lost reading is revived, which a review of the fix added:
  see `a_backup_that_ends_with_a_lost_reading_brings_it_back`. After such damage the firsts must reach back to it, and have the sensor. They do not if the lists were cut short, or if
  the depot logged over 10,000 readings and started again in the same outage. The reading then needs a later one of its sensor in the backup. The test is
  `known_issue_a_backup_does_not_bring_back_its_last_readings_after_a_long_outage_with_another_start`.
- A loss from before the last reset of the backup's own line is left alone, since that reset may have revived it. So are all losses once there have been 32, and those before a gap in the backup's own log.
- After damage that left a mark short, and began in covered time, as many of the backup's last readings as were lost are in doubt. They have counted, so `lost` lists a millisecond for nothing.
- A backup that has all that was covered causes no reset, and so is not told.
- A revived reading is older than some that have counted, so it is its sensor's `latest` until the next, as any early reading is.

**A related bug,** which the simulation found. If one gap took the end of an era and all that the next had logged again, a later reset saw no place in the log for that next era. The archive then passed over its readings
without owning up to them. The test is `the_archive_owns_up_to_a_damaged_reading_where_it_was_logged_again`.
