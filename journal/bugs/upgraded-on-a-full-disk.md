# A depot that was upgraded on a full disk stayed stale

**How it showed.** A tester filled the disk of a depot of release 0.2.0, and upgraded it. It stayed stale, as it had been under that release, and a shorter `--retention` trimmed nothing.

**Cause.** 0.2.0 kept no reserve, so the note could not be written in the new format. That has each sensor's labels, and a [full disk](full-disk-is-stale.md) took any difference in those for something that
reports rest on. So it sealed nothing, and trimming waits for a report.

**Fix.** A note may stay in memory if it only fills in what one of 0.2.0 lacks, for the same sensors of the same roots. Nothing is logged until it is saved. A restart finds the old note and some later
seals, which is what a later upgrade would have found.

**Tests.** `a_depot_that_is_upgraded_on_a_full_disk_becomes_current`, `only_the_first_labels_of_the_same_sensors_fill_in_a_note_of_the_last_release`.

**Cost.** Until there is room, such a depot is current though its labels are not on its disk. If it restarts and then first meets restored roots, it is as if it had been [upgraded amid the restore](../replaced/upgraded-amid-a-restore.md).
