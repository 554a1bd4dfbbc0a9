# A hub's journal doubled at each start

**How it showed.** To record [a sample](../../docs/formats/releases.md#samples) with a table in it, we restarted an idle hub every 2 s. Its journal of 2 MB was over 200 MB after eleven starts. It was found before the release.

**Cause.** A start writes the last frame of every journal file again, since nothing shows that those were synced. If no record comes before the next start, that frame is itself a last frame, and has all the others in it.
So a hub that crashes in a loop before any depot has reported would have filled its memory or its disk.

**Fix.** A start writes each distinct item once. Taking only the newest file's last frame would be less to write, but a file that was begun after a failed write does not have the frame that failed, which may still be readable.

**Test.** `a_start_writes_no_more_than_the_last_did_if_nothing_came_in_between`.

**Cost.** Each start still adds one such frame, until a run lasts long enough to make a table.
