# A logger that was moved under 0.3.0 counted twice after the upgrade

**Found by** an outside test of upgrades, in release 0.4.0.

**How it showed.** A truck's logger dumped its memory at one depot, was moved, and dumped it again at the next after the upgrade. Ten readings counted as twenty, and their excursion was listed twice.

**Cause.** 0.3.0 kept the ranges of time that had counted elsewhere. 0.4.0 replaced those with stays, and its migration dropped the ranges and made no stays. So the new depot never asked the old one.

**Fix.** The migration makes one move for each sensor whose numbers are at several depots. It goes by the numbers, and not by the ranges, so it serves 0.1.0 and 0.2.0 too.

Its `moved_at` is the time of the backup, or the old depot's newest covered reading if that is later. The true time of the move would spare some questions to the old depot. But under 0.3.0 that depot counted
until it heard, and no reading that has counted may be dated after a move.

**Test.** `a_sensor_that_was_moved_and_then_relabelled_gets_the_stays_of_its_move`.

**Cost.** Such a sensor's readings from before the upgrade are pending until its old depot has been upgraded too.

**What is left.** A network that 0.4.0 has already migrated has a history that begins without those stays. It is a known issue.

**Closed in 0.6.0.** Every conversion now gives the same stays to any sensor that is at several depots and has none, and so does a new founding on such a history. The first plan was a new kind of entry.
That would have made a version of the catalog, and so barred going back, for a fact that the catalog's own numbers already show. Test: `a_move_that_the_upgrade_to_0_4_forgot_gets_its_stays`.
