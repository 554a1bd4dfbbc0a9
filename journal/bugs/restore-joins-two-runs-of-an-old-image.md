# A restore joins two runs of an old image, or moves the first one's end

**Found by** [a review](../runs/review-of-revivals.md) on real processes, which has the steps.

**How it showed.** An image from before a relabel was put back twice, and had a warm run each time, with cold readings in between. After a restore the two excursions were one.
In other runs the first ended at the image's next cold reading. What decides between these was not traced.

**Cause,** by the code. `cut_before_later_run` needs `shown_at`, which is empty if the backup is from after the relabel. It also ignores an `Ended`. So [the fix for one such run](restore-moves-a-revived-runs-end.md) does not hold for two.

**Not fixed,** and no fix was tried, for lack of time. It may share a fix with [the cut that a restore moves](restore-moves-a-relabels-cut.md).

**Test.** `known_issue_a_restore_joins_two_runs_of_an_old_image_or_moves_the_firsts_end`, which is expected to fail.
