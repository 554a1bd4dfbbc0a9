# An upgrade by a backup took `version` back

**Found by** a run of the tests under load. `a_backup_of_three_roots_is_answered_from_at_once_with_every_depot_away` failed two times in three.

**Cause.** The sample of 0.2.0 has a backup at version 4,145, and answers at 4,148. The test passed only if three commands came before the first answer.
That looked like the test's mistake, and is not. Old roots answer from their last backup until they are stopped, so every such upgrade took `version` back. Only a restore may.

**Fix.** An earlier release's backup passes over 2²⁴ versions, which is about two days at 100 commands a second. A root's folder does not, since it has every command, and some of those name versions.

**Test.** The same, which now demands an hour's margin.

**Cost.** None. A larger step was written first, and would have broken a client that keeps `version` in 32 bits.
