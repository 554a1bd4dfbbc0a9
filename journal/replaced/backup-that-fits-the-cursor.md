# A backup that fitted the root's cursor brought nothing back

**How it showed.** The simulator found it, in plans that were made to break [another fix](damage-after-a-settlement.md). Damage took a reading from the middle of a log before it was covered, so it was listed as lost.
A backup that had it was put back, and it still did not count.

**Cause.** Nothing had been logged since the backup, so it had the mark that the damaged disk had reported. The depot carried on with no reset, and only a reset revives readings.

**Fix.** A depot asks for a reset if it has readings in a range that the cursor lists as lost (`reset.rs`).
Ranges that it has listed for its own reasons are passed over. After the reset they are all under the floor, so it asks only once.

Our first version also demanded fewer damaged files than the cursor says. A tester showed that this fails once those have been removed, as the guide says to, or if the backup is copied over the folder.
The files now matter only for a range that was listed before this disk first met the present roots. A disk forgets at a restore which ranges it listed because earlier roots could not be told of their sensors,
and would be reset for those to no purpose. So a backup from before a restore of the roots still needs the files to be there, and the folder to be replaced, unless something has been logged since.
`known_issue_a_backup_from_before_a_restore_of_the_roots_brings_nothing_back_without_the_damaged_files` shows that.
Two more faults came of this version: [a reset that brought nothing back](reset-that-brought-nothing-back.md), and [revived readings that a restore lost again](revived-readings-lost-at-a-restore.md).

**Tests.** `a_backup_that_fits_the_roots_cursor_brings_back_readings_that_were_listed_as_lost` and `a_backup_that_is_copied_over_the_damaged_folder_brings_back_readings_with_one_reset`.

**Cost.** That reset, as with any other backup. It cuts open excursions, and a run that had yet to be confirmed is never listed unless its sensor reads again. A tester saw that of a door that had just opened,
whose excursion was listed before this fix, when the backup brought nothing back. To carry a run across a reset was not tried.
`known_issue_the_reset_for_a_backups_lost_readings_drops_a_run_that_had_yet_to_be_confirmed` shows it.
