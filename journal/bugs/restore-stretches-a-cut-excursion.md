# A restore stretches an excursion that a move had cut

**Found by** an outside test of restores.

**How it showed.** A cut excursion grew by the half minute between its move and a restore.

**Cause.** From the code. `cut_at` in `root/src/state/excursions/cuts.rs` ends a run at the first cursor that is past its sensor's retirement. After a restore, one step covers all since the backup.

**Fix.** The time of that cursor is entered in the history, if the depot had any run then. Restored roots cut there, by the table that migrations already use.
Having the depot report when it heard was the other choice. That would move each end by up to a beat, and change the wire.

**Test.** `a_restore_keeps_the_end_of_an_excursion_that_a_move_had_cut`, which demands the same millisecond.

Since 0.6, [only a vault keeps ids and ends across a restore](../epochs.md#what-went-and-what-stayed).
