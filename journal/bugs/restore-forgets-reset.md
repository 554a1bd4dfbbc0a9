# Restored roots forgot a reset

**How it showed.** The roots were restored from before a depot lost its disk. The readings of the lost disk were then in no answer, an
excursion reached across the hole, and neither `reset_at`, `lost` nor an alarm said so.

**Cause.** The restored cursor was a place in the new log too, and the depot kept no record of the hole that outlasted a restore.

**Fix.** A [settlement](one-floor-for-a-depot.md) records where the disk stops having what was covered. Roots from before it are told of the
log up to there, and then that the rest is lost. So they reset the depot again, at the very start of the hole.

**Test.** `restored_roots_learn_again_of_a_reset_that_they_had_forgotten`.

**Cost.** Such a depot is current a few seconds later after a restore.
