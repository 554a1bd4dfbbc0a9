# An old image's warm readings are in no excursion, if a relabel has cut a run

**Found by** [a review](../runs/review-of-revivals.md) on real processes, which has the steps.

**How it showed.** A relabel cut a run at 11. An image from before then took 30 for 7 s. Those readings counted, but the only excursion ended before them, with a `max` of 11.
If the image read 3 first, a second one was listed. A restore from before the relabel put the image's values into the first one's `max`, and left its end.

**Cause,** by the code. In the rebased log the readings continue the old number's run, so there is no new `Confirmed`. `take_event` finds no open run for their extremes, and drops them.

**Fixed in 0.6.0.** Before a step that has readings under a number whose retirement it has reported, a depot forgets that number's confirmed run. The readings then begin another, which needs its own `for`.
Ending the run at the log time of the retirement would have needed that time in every track and every search.

**Test.** `an_old_images_warm_readings_are_in_an_excursion_though_a_relabel_has_cut_a_run`.
