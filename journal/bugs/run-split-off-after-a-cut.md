# A run that a late reading splits off is not listed, if it is dated after a cut

**Found by** a review of what the simulator's judges excuse.

**How it showed.** The gap `SplitOffAfterCut` counted it in 3 of 3,500 seeds, and no known issue named it.

**Cause.** A late reading never splits a listed excursion, so one listing stands for both runs. A cut ends it at the network's time, though it has readings that are dated later.

**Fix.** The depot already tells of the later part, which the roots merge. They now note when that had lasted its `for`, and no cut ends the excursion sooner.
We had thought of ending every cut at the last reading. That needs a new event, and would move the end of each excursion whose rule changed in an outage.

**Test.** `a_cut_excursion_takes_in_a_run_that_a_late_reading_has_split_off`. The judge's excuse is gone.
