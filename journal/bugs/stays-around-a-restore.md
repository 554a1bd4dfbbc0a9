# The archive does not know when a restore took a sensor back

All of these are open. A tester found them in the fix for [stays at a depot that is away](stay-at-a-depot-that-is-away.md).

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

**Stays that no departure names.** Another tester found three more. In each, a sensor was taken back to a depot, which was cut off and logged a warm reading. A report with the fleet was 100% on record until that depot was back.
The roots store a departure only for a move, only after a restore, and only for the depot that they know of. No fix has been tried.

| What happened | What might mend it | Test |
|---|---|---|
| A restore took it back, and it was then retired | Store a departure at a retirement too | `known_issue_a_stay_between_a_restore_and_a_sensors_retirement_is_left_out_while_it_is_not_archived` |
| Roots that were founded anew took it back, and it was then moved | Treat such a founding as a restore | `known_issue_a_stay_between_founding_roots_anew_and_a_move_is_left_out_while_it_is_not_archived` |
| An older backup was restored, then a newer, and it was then moved | Store the time of each restore | `known_issue_a_stay_between_two_restores_is_left_out_while_it_is_not_archived` |

The tests give a reader the arrivals that the roots store in each case, so a fix in the roots must change those too.
