# Only the release that wrote a log should replay it

**Status.** It stands.

**Problem.** To convert a folder of 0.4.0, release 0.5.0 applied that release's commands again, with a flag on some 40 lines to make each do what it had first done. Each later change to `State::apply` needs another such line, for good.
And nothing showed when one was missing: the samples' logs had no restore in them.

**Choice.** A clean stop saves the state with the whole log applied, as `group/stopped`. A later release converts that, and replays nothing. After a crash it still replays.

| Option | Why not |
|---|---|
| Take a Raft snapshot at the stop | It counts as committed, so it must leave out a follower's last entries, which the others may have committed. A conversion needs those |
| Save the running machine, and apply the rest to it | Requests that are still in flight could read entries that were never committed. It also needs the machine and its last entry under one lock |
| **Replay the log on the snapshot, into a file of its own** | It holds a second state for a moment. A snapshot is taken whenever a replay would take over 400 ms, or five times a snapshot's cost, so that bounds the time |

The file names the last entry. One that is stale or damaged is passed over, so a stop that is cut short costs nothing.

**For 0.4.0 and 0.5.0,** which saved no such thing, `crates/migrate/logs` has logs that their own programs wrote, each with the backup of the same moment. The test converts both and compares what users see.
So it holds no expected text that a change of the API would outdate. All six replayed alike at the freeze.

**Totals were frozen by accident.** Hubs and the archive keep a depot's totals as they were written, and a rebuilt depot ignored any other format. So raising that version would have made a break at the first disk that was lost after an upgrade,
and the evaluator's saved state could not change. Fetched totals now go through the migration, which the daemon hands to the depot and to the hub. Only the cursor at their head is still fixed.

**What the tests then caught,** within the same release. A relayed parcel gained a field with no default, and two kinds of relayed message were dropped, so that a log with one could not be read. And the roots began to revive a retired depot's sensors before each new query.
That was left out of replays of 0.4.0 and 0.5.0, but not of older logs, where it took the version that an operator's next change had been tried on, and that change was lost. Every replay now sets the flag.
Some 570 logs from the simulator of 0.5.0, with its faults, also replayed alike. They are not kept.

Later in the release, once notes were judged as they arrive, 25 of those logs differed, and only in pages and audit lines. In 12 a note that 0.5.0 had taken to answer a page no longer did, in 2 a page had another `noticed_at`, and in 10 the audit log had a repeated note that it had lacked.
No page was lost or silenced, and no cursor, row, excursion or note differed. To keep the old way would have meant a second judge of notes, to spare a rare second page in the last minutes before an upgrade. An upgrade by a backup has no such replay.

**Under load,** from the program of 0.5.0, with 40 sensors a depot at 1 Hz and one depot upgraded 20 s after the rest. The machine had a load of about 100, and both programs were debug builds.

| By way of | Depots | Readings | Rows checked | All but one back in | Wrong, lost or doubled |
|---|---|---|---|---|---|
| A backup | 75 | 346,294 | 675,975 | 12 s | 0 |
| The roots' folders, 4 s apart | 75 | 374,672 | 728,475 | 23 s | 0 |
| A backup, with depots' packages installed early | 38 | 178,479 | 363,926 | 12 s | 0 |

**Forks.** Once the merging of histories had been deleted, 21 more of the simulator's logs differed, and badly: the replay waited for a hub for good, took no later report or change, and ended as an epoch at an older catalog. Each had a restore after which 0.5.0 had merged a fork.
The six logs that real programs wrote have none, so no test in the repository saw it. To bring back 200 lines for the few minutes after such a restore was not worth it yet, so the folder was refused as soon as a command offers a block that parts from the history.
That refuses just those 21 of 573. Next to try: keep that release's `forks.rs` for replays alone.

**Both were then mended,** since each broke the promise that what a release stored opens whole. The earlier judgement, that they were too rare to be worth the code, was wrong by that promise.

| Change | Logs of 573 that differ or are refused |
|---|---|
| Before | 46 |
| 0.5.0's gathering and forks, copied into `root/src/state/earlier` | 27 |
| A new founding keeps the flags of a replay, and excursions keep their notes' dates until the log ends | 5 |
| Explanations end by the roots' clock, as they did | 0 |

- The replay had approximated gathering with the present code and a few branches. A copy is longer, but it took those branches out of the live path, and reads a snapshot that was taken in the middle of a fork.
  It could not go in `crates/migrate`: it runs inside ticks, and changes private state.
- A new founding builds a fresh state, and so dropped the flag that says "this is a replay". The approximation had hidden that.
- Notes had been judged twice: roughly by a step, which has no catalog, and again at the end, with replayed notes in another form beside them. Now the step only keeps the dates, and one function gives 0.5.0's verdict on them.
  A note that is dated far ahead stopped no page in 0.5.0 until its date, so it pages.
- The last five differed by one tick in when a page began. That is not idle: the time becomes a label, so Alertmanager would page again.

Six of those logs are now in `crates/migrate/logs/0.5.0/simulated`. To make more, have `ControlRoom::apply` in 0.5.0's simulator keep each command since a snapshot, and write them with the state.
Of 1,002 new logs made so, some from a snapshot in mid-run, 1,001 replayed alike. The other had the same cursors, rows and notes, but waited for five depots to report again. That is the fallback for reports that were not taken, and was not traced further.
