# An old image's warm readings are in no excursion, if a relabel has cut a run

**Found by** [a review](../runs/review-of-revivals.md) on real processes, which has the steps.

**How it showed.** A relabel cut a run at 11. An image from before then took 30 for 7 s. Those readings counted, but the only excursion ended before them, with a `max` of 11.
If the image read 3 first, a second one was listed. A restore from before the relabel put the image's values into the first one's `max`, and left its end.

**Cause,** by the code. In the rebased log the readings continue the old number's run, so there is no new `Confirmed`. `take_event` finds no open run for their extremes, and drops them.

**Not fixed,** and no fix was tried, for lack of time. A fix must list a new run though the depot sees only one, and must do the same after a restore.

**Test.** `known_issue_an_old_images_warm_readings_are_in_no_excursion_if_a_relabel_has_cut_a_run`, which is expected to fail.
