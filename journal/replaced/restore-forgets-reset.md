# Restored roots forgot a reset

**How it showed.** The roots were restored from before a depot lost its disk. The readings of the lost disk were then in no answer, an
excursion reached across the hole, and neither `reset_at`, `lost` nor an alarm said so.

**Cause.** The restored cursor was a place in the new log too, and the depot kept no record of the hole that outlasted a restore.

**Fix.** A [settlement](one-floor-for-a-depot.md) records where the disk stops having what was covered. Roots from before it are told of the
log up to there, and then that the rest is lost. So they reset the depot again, at the very start of the hole.

**Test.** `restored_roots_learn_again_of_a_reset_that_they_had_forgotten`.

**Cost.** Such a depot is current a few seconds later after a restore.

**A reset for nothing.** If the roots list the whole of the missing stretch as `lost`, because the log has been trimmed past it, they are not told again. That had reset a depot that was only damaged,
as in seed 51003986. `new_roots_do_not_reset_a_damaged_and_trimmed_depot_for_nothing` shows it.
