# A run that a late reading splits off is not listed, if it is dated after a cut

It is [open](../../docs/known-issues/wrong/a-run-that-a-late-reading-splits-off-after-a-cut-is-not-listed.md), and no fix has been tried.

**Found by** a review of what the simulator's judges excuse.

**How it showed.** The gap `SplitOffAfterCut` counted it in 3 of 3,500 seeds, and no known issue named it.

**Cause.** A late reading never splits a listed excursion, so one listing stands for both runs. A cut ends it at the network's time, though it has readings that are dated later.

**Fix to try.** End a cut excursion no earlier than its last reading. The depot would have to report that time.

**Test.** `known_issue_a_run_that_a_late_reading_splits_off_after_a_cut_is_not_listed`.
