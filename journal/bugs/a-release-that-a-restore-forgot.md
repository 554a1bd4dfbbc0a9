# A moved reading counted twice, after a restore forgot a clone's release

**How it showed.** Seed 1200. A depot is cut off, a clone takes its place, and a sensor is moved. The clone logs the release, so the new depot counts the readings that the clone's log lacks.
The roots are then restored. The original's log fits their older cursor, and has those readings.

**Cause.** "Absent" is a fact about one log, and only the roots' cursor said which. An old image does the same as a clone.

| Option | For | Against |
|---|---|---|
| After a restore, the new depot rebases and asks again | It needs nothing from hubs | It acts after every restore. If the sensor has moved on or been relabelled since, the readings count again under other labels, with no disk at fault |
| Restored roots close every stay that the history shows to be released | No mark is needed | The same: all that the old depot logged since the backup moves to the new one |
| **The history names the released log by its mark** | A depot that has that log notices nothing | An entry for each release, and a byte in each place and welcome |

Only the last was built. A disk without the mark fetches that log and rebases, just as it would have if there had been no restore. If nobody has the log, it releases at the cursor, and what follows is passed on and checked.

**Tests.** `a_moved_reading_counts_once_though_a_restore_forgets_a_clones_release`, and `it_counts_once_though_nobody_has_the_log_that_was_released`.

**What is left.** Answers do not wait for the history. A hub that has the entry asks for no depot until the roots have it too. One that lacks it, since it was away or has lost its disk, may report the original before any other hub is heard.
That holds for the move itself as well. To close it, every depot would have to be stale after a restore until the last hub had been heard, which breaks promise 6.

That was found by reasoning, and two `known_issue_` plans in `cases/releases.rs` now show it: 14 readings count of 10, and 2 of 1. The second needs no clone, only an old depot that was cut off through the move.
It can be fixed without waiting. When the history comes late, the new depot would have to go back to its restored cursor and ask again about all that is no newer than the old depot's newest covered reading.
If it has been covered first itself, the old depot has to give way instead. Each needs a new fact in places and welcomes, and the second case a later `moved_at` than the history has. That was not built.
