# A restore stretches an excursion that a move had cut

It is [open](../../docs/known-issues/wrong/a-restore-stretches-an-excursion-that-a-move-had-cut.md), and no fix has been tried.

**Found by** an outside test of restores.

**How it showed.** A cut excursion grew by the half minute between its move and a restore.

**Cause.** From the code. `cut_at` in `root/src/state/excursions/cuts.rs` ends a run at the first cursor that is past its sensor's retirement. After a restore, one step covers all since the backup.

**Fix to try.** Have the depot report the log time at which it heard of the retirement, which its log holds, and cut there.

**Test.** `known_issue_a_restore_stretches_an_excursion_that_a_move_had_cut`.
