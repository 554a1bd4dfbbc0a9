# A break hid what a damaged disk had lost, and four seeds that were the simulator's

**Found by** [a sweep of new seeds](../runs/first-seeds-of-0.6.md#new-seeds). Each shrunk plan is in `crates/sim/plans/fixed`.

## A loss that was not listed (8103843)

A depot is cut off, damage takes a batch that has yet to count, and its disk is swapped for an empty one. That reports on, past the batch's log time. Then its hub's copy is lost, and the damaged disk is put back.
The depot broke and offered what it had left, but listed nothing as `lost`.

**Cause.** No covered time can be listed, so a disk that joins another's line lists the next millisecond, and dates `reset_at` back. Only the rebase onto a fetched log did that. The one onto a break had its own list of records.

**Fix.** Both now get those from `losses_and_resets`. At a break nobody has the covered log, so damage that follows only shared records is taken to be the hole itself, for which the break's alarm stands.
A gap whose mark is not covered, or a cut after records of the disk's own, is a loss.

**Test.** `a_damaged_disk_that_comes_back_to_a_hole_lists_what_it_lost_and_dates_the_reset_before_that`.

## The rest

| Seed | Said | Cause | Now | Timings that passed, of 24, before and after |
|---|---|---|---|---|
| 8100067 | A loss is wider than its damage | The simulated disk took an earlier gap for merged with new damage if its start had moved, and so cut off 28 good batches | It goes by the gap's end | 18, 24 |
| 8103275 | The same | Damage spared a batch inside what became a hole. Restored roots then had the hole listed as lost, and that batch had been logged again after the break | The judge allows that, if a break ends just that range and the reading was logged again before the listing | 9, 24 |
| 8103511 | A clock is misjudged | A hub booted in 1970 and was put right between two ticks. The judge noted steps of a clock, but not boots | It notes both | 1, 24 |
| 8100597 | The same | The network's time stepped while a depot with a `stale_after` rested | The judge allows it one rest from a step of the roots' time, and none from a step of its own clock. To wake it would cost every quiet link | 8, 24 |
