# An old data folder hid the loss of late readings

**Found by** an outside test of lost disks.

**How it showed.** A cut-off depot took late readings and restarted. Its folder was then put back from an earlier copy. The readings were gone, with no `reset_at` and no alarm.

**Cause.** Each start wrote the log time of the last reading *in order* to the witness file, which so went back to a time that the copy had too.

**Fix.** It writes `Tip::last_reading_logged_at`.

**Cost.** None.

**Test.** `an_old_data_folder_shows_the_loss_of_a_late_reading_though_the_depot_restarted_first`.
