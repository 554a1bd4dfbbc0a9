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

**What was left,** until [restored roots came to wait for every hub](../restores-wait.md). Answers did not wait for the history. A hub that has the entry asks for no depot until the roots have it too. One that lacks it, since it was away or has lost its disk, may report the original before any other hub is heard.
That holds for the move itself as well. To close it, every depot would have to be stale after a restore until the last hub had been heard, which breaks promise 6.

That was found by reasoning, and two plans in `cases/releases.rs` showed it: 14 readings count of 10, and 2 of 1. The second needs no clone, only an old depot that was cut off through the move.

## A repair that was tried, and left out

When the history comes late, the new depot could go back to its restored cursor, and ask again about all that is no newer than the old depot's newest covered reading.

A prototype did that for a late move, in about 20 lines and with no change of format. As the roots replay the move, they see that the old depot's cursor has passed `moved_at`.
They raise that depot's time in the new stay's `earlier` to the cursor's `newest`. No such time is otherwise later than `came`, so the new depot knows to rebase, and keeps those readings pending.
It handled a single move and no late release, and was not committed. Each row is one run of the simulator.

| What the roots hear late | Should count | Counts | With the prototype |
|---|---|---|---|
| A move. Both depots have one reading | 1 | 2 | 1 |
| A move. They have different readings | 6 | 6 | 6 |
| The same, and the old depot is cut off again as the history comes | 6 | 6 | **1, and 5 are pending** |
| A move. The new depot has 1,020,000 readings, and the old one another | 1,020,001 | 1,020,001 | 1,020,001 |
| A release. The new depot has a link meanwhile | 10 | 14 | 14 |
| A release. The new depot is cut off until the history has come | 10 | 14 | 14 |
| A move and its release | 10 | 14 | 14 |

It was left out for three reasons.

- **The history no longer gives the catalog.** The simulator stops at that, so the last column was measured with that check off. Hubs make their catalog for the archive from the history, and so does the next restore.
- **It harms runs that are right today.** A cursor's `newest` is of all its depot's sensors, so one live sensor puts in doubt all that the moved one has sent since the move. That is the third row.
  By the code, a reading that turns pending also takes its sensor's last number, so one from before a relabel would count under the new labels. That was not run.
- **It comes too late for the release's plan.** The backup has the move, so the new depot is not held, and reports through the one hub that runs. All 14 readings count *before* the history comes, 6 at the old depot and 8 at the new.
  Nothing takes back a covered reading. In the other two orders the new depot is not yet covered, so a repair could reach those.

One guess was wrong: that a rebase with more readings than may be pending would never end. The fourth row shows that it does.
