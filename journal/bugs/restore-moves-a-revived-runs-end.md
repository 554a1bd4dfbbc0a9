# A restore moves the end of an old image's run under old labels

**Found by** a review of [the fix that keeps a reading's labels](old-image-and-newer-labels.md).

**How it showed.** An image from before a relabel had an excursion, which was cut when it linked. After a restore its end was the time of the restore, past a later cold reading.

**Cause.** `cut_outlasting` cuts at the cursor of whichever report shows the run.

**[Still open](../../docs/known-issues/wrong/a-restore-moves-the-end-of-an-old-images-run-under-old-labels.md).** These were weighed from the code, and neither was built.

| Option | Against |
|---|---|
| Cut at the time of the run's last event | A reading makes an event only if it changes the extremes, so a long, steady excursion would be listed as a short one |
| Have the depot cut it, at a time that its log shows | The likely fix. The log must say when the image heard of the relabel, and the judges must follow |

**Test.** `known_issue_a_restore_moves_the_end_of_an_old_images_run_under_old_labels`.
