# The archive does not know when a restore took a sensor back

Both of these are open. A tester found them in the fix for [stays at a depot that is away](stay-at-a-depot-that-is-away.md).

**A stay that is left out.** A sensor was moved, and its old depot took one more reading before it heard. The new depot was cut off and logged a warm reading, and a restore then undid the move.
The report was 100% on record. An undone stay ends at the sensor's next reading elsewhere, which here was that straggler.

**A doubt that is false.** A sensor was moved, and its old depot was retired. The roots were restored from before that, and given the same fleet at once. `record` then said that the old depot's log
might be missing for all the time between the two applies, and a history of it was `incomplete`. Every reading was there. This came with that fix, which stays, since what it replaced hid readings.

**Cause.** Restored roots do not know which moves they have undone, so the archive has no time for the way back. A reader has to guess it from the arrivals and the readings.

**Weighed, and not built.**

| Instead | Why not |
|---|---|
| End an undone stay at the last reading elsewhere | Every later loss or outage of that depot would be a gap in the sensor's record, as it was before |
| End it after the longest wait between readings elsewhere | Only the blocks at the ends of a stay are read, and a merge hides the waits in the others. A slow sensor's usual wait can also be the longest |
| Drop the doubt wherever the other depot has readings | A merged block spans the time that the sensor was away, so a true stay would be hidden |

Storing the time of each restore in the archive should settle both. That needs a new kind of object, and has not been tried.

**Tests.** `known_issue_a_stay_that_a_restore_has_undone_is_left_out_if_the_old_depot_heard_of_the_move_late` and `known_issue_a_move_that_is_applied_again_after_a_restore_puts_the_old_depot_in_doubt`.
