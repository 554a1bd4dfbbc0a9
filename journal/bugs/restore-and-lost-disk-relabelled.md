# A restore and a lost disk relabelled readings

**How it showed.** After a backup, a sensor had an excursion as one kind, was relabelled, and read on. The roots were restored and its depot was wiped. Counts of 11 and 10 became 1 and 20, and the excursion was gone.

**Cause.** The depot fetched its log only as far as the backup's cursor. The rest came back as strays, which get new log times, and so the present fleet.

**Fix.** If the fleet has changed since the cursor, a depot that is rebuilding its log asks where the logs under its name end. It takes the newest that carries on from the cursor's own mark as its line, with its log times and `Heard` records. It stops before a break, a fleet that the roots cannot account for, or a log time in the future. The rest are strays, as before.

**Tests.** `readings_keep_their_labels_after_a_restore_and_a_lost_disk` and `readings_keep_their_labels_after_a_restore_between_lost_disks`.

**Cost.** An empty disk cannot tell whether the roots were restored, so it asks after any change of the fleet. That is a round trip for each link, or up to 8 s if the archive hangs. It then takes no readings until it has fetched all that followed the cursor.
At first every rebuild asked. In 2,000 seeds that left a depot stale at 18 changes of hands and not 8, and in seed 772 it kept one stale for too long.

**Left open.** [A depot that has no need to fetch](../../docs/known-issues/wrong/readings-take-the-present-labels-after-a-restore-if-they-come-back-as-strays.md) does not ask. Every depot would have to wait for the answer after every restore.
