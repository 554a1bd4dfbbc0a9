# The archive seemed to lack a reading after a restore

**How it showed.** The simulator said "the archive lacks a reading" in 5 of 3,000 plans in which a displaced depot came back, and the roots were then backed up and restored.

**Cause.** It was the simulator's mistake. A copy had passed over the reading, and had listed it as lost. The depot came back with it, and owed it to the archive. After a restore the simulator looks for every
reading again, and it judged this one by the disk that was back by then, before the depot had had time to send it. The depot works out what it owes anew for restored roots, and does send it.

**Fix.** A reading that was excused before the backup was made stays excused after its restore, until `archived_to` passes the depot's reset. The archive and the source must still own up to it meanwhile, and it must
be stored by the end of the run. All 3,000 plans pass, with that demand.

**Test.** `a_reading_that_is_owed_to_the_archive_is_stored_though_the_roots_are_restored`.

**Cost.** None. No node has changed.
