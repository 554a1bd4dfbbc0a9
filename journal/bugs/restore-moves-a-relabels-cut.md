# A restore moves a relabel's cut to an old image's cold reading

**Found by** [a review](../runs/review-of-revivals.md) on real processes, which has the steps.

**How it showed.** The roots were backed up during an excursion, which a relabel then cut. An old image took one cold reading before it linked. After a restore the excursion ended at that reading, and was no longer `cut`.

**Cause,** by the code. `cut_before_later_run` heeds only a later `Confirmed`. An `Ended` in the same report closes the run first.

**Not fixed,** and no fix was tried, for lack of time. One to try is to apply a recalled cut before any later event of that sensor.

**Test.** `known_issue_a_restore_moves_a_relabels_cut_to_an_old_images_cold_reading`, which is expected to fail.
