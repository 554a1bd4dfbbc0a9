# A restore moved the end of an old image's run under old labels

**Found by** a review of [the fix that keeps a reading's labels](old-image-and-newer-labels.md).

**How it showed.** An image from before a relabel had an excursion, which was cut when it linked. After a restore its end was the time of the restore, past a later cold reading.

**Cause.** `cut_outlasting` cuts at the cursor of whichever report shows the run.

**Fix.** The roots enter that cursor in the history, as they do for a relabel's own cut. Restored roots cut the run at the first such cursor that covers its confirmation.
If the backup is from before the relabel, one report can also show the run that the relabel cut. That is cut first, or the two would be joined.

| Option | Against |
|---|---|
| Cut at the time of the run's last event | A reading makes an event only if it changes the extremes, so a long, steady excursion would be listed as a short one |
| Have the depot cut it, at a time that its log shows | The log must say when the image heard of the relabel, and the judges must follow |
| **Enter the cut in the history** | Chosen |

**Cost.** An entry of tens of bytes for each report that shows such a run, and one more field in the snapshot.

**Still open.** A restore can change [two such runs](restore-joins-two-runs-of-an-old-image.md), or [a cut that a cold reading follows](restore-moves-a-relabels-cut.md).

**Test.** `a_restore_keeps_the_ends_of_an_old_images_runs_under_old_labels`.

Since 0.6, [only a vault keeps ids and ends across a restore](../epochs.md#what-went-and-what-stayed).
