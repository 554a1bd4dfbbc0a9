# Looking back without stopping

**Status.** It stands. [Bugs since](bugs/by-decision.md#looking-back).

**Problem.** A new rule reads back up to a day for the start of each run that is in progress, and a new query reads back for its `for`. The depot did that
inside one step. With a day of 400 sensors it took no readings and sent no report for 15 s, went stale, and reached 554 MB.

There were three causes. It was one step. It went back 64 s of *log* time at once, and an upload can put a day into that. And it did all of it twice: once for the evaluator,
and once for the events that it owed.

**Choice.** It is done in slices of about 130,000 readings, by the state machine. A report waits for the first six. After that, reports go on without the new rule or query, and the
cursor's `looking_back` says so. When the look back has caught up with the depot's evaluator, that takes it over, and the next report carries all its events.

## Options

The log decodes at two to three million readings a second, so a day of 20,000 sensors, 1.7 billion, takes over ten minutes whatever is done.

| Option | Why not |
|---|---|
| Slices, with every report waiting | Intake would go on, but the depot would be stale for the whole look back, which takes 20 s at 400 sensors. It is this code with `Pace::before_report` at its greatest |
| Another thread | The simulator could not run it, and reports would still have to wait or say what they lack |
| A summary of each sensor's minimum and maximum in each segment | At 20,000 sensors a segment holds four seconds, so the summary is half the size of the readings. Nor does it decide `<>` or `previous` |
| Let the cursor's `version` trail | Needs no new field. But the root refuses a cursor that passes a window or a rule's start without having heard of it, and `version` also says which sensors are in a row. Any change during the look back would have stopped reports again |
| Report a wide interval until the count is known | A mean's count must be exact, and so must the values that a move subtracts. It does nothing for rules |
| **A second version in the cursor** | Chosen. It is `None` nearly always, and shares a flag with the cursor's other rare fields |

The others were rejected by argument, and only the last was run.

**The price was in promise 7.** A new rule's excursions were listed only when the look back ended, even those that began after the rule. An id was made from its run's start, and the root could not take an earlier run after a later one.
[Late readings](late-readings.md) removed both reasons, so now a *preview* follows the rule forward from its `since`, in step with the reports, and joins on whatever the look back has found so far. At the end the look back tells of
every run whole, and the root merges those with what it has.

| Option | A run of a day under a rule of 30 minutes, at 400 sensors | Against |
|---|---|---|
| List at the end | Listed after 20 s | Breaks promise 7 for every run, for 18 minutes at 20,000 sensors |
| Hold reports until the end | After 20 s, and stale | Every other rule's pages wait too |
| Hand over after `for`, and find starts in the background | In the first report | A restart would forget that starts were owed, and leave them wrong for good |
| **Preview** | In the first report, by arithmetic: 720,000 readings | `start` moves once. Its id has the first, so after a restore it may get another |

Reports wait up to 2 s for the look back to get through `for`. Beyond that promises 6 and 7 cannot both be kept, and what is left is a known issue.
Two things were made from an id's start, and the simulator found both: where a rule's end cuts a run, and which excursion of a replaced rule is the same run. It also found that a look back was kept for a session at an
older cursor, whenever the two shared a config, so that a rule's excursions were never listed (seed 29).

## Results

A day of readings, of which 200 sensors have been warm throughout, and a rule that is added while one batch a second comes in. One run each, side by side on a busy machine.

| | 400 sensors, 0.3.0 | Now | 20,000 sensors, 0.3.0 | Now |
|---|---|---|---|---|
| Readings to look back over | 35 million | 35 million | 36 million | 37 million |
| Longest wait of a POST | 14.8 s | 0.11 s | 9.8 s | 0.20 s (0.14 s before the rule) |
| Coverage trailed by at most | 14.8 s, stale | 2.0 s | 10.8 s, stale | 2.0 s |
| Peak memory | 35 to 554 MB | 34 to 41 MB | 68 to 89 MB | 68 to 74 MB |
| Listed after | 16 s | 20 s | 12 s | 23 s |

The 20,000 read every 48 s in that day. A full day at one a second was not run: by the same rate it takes 18 minutes, in the same memory.

Listing is later than it was. A third of the time is left to intake on purpose, and each slice decodes the start of a segment only to get past it. A log that could name its segments' bounds would save that quarter.

## Details that mattered

- **Stretches are sized by readings.** Each is scaled from the last one's density, and abandoned if it holds half as many again. The first version then halved it. The test that counts
  readings showed that to waste three slices wherever a quiet log met an upload. It now scales by the density that it has just met.
- **Rules that wait together share one pass.** A look back that has barely begun makes way for one that takes in newer rules. One that is well on is kept through moves and changes, or a flaky link would
  never let it finish. It is dropped if the log's gaps, the floor or the roots have changed. The planted bug `look-back-outlasts-its-log` leaves that out, and is caught by seed 9.
- **`previous` needs no look back.** The evaluator had it for every sensor that had read since the depot started, and threw it away at each change of layout. So only rules and `for` can trail.
- **A row's coverage must not move back.** A depot that has not heard of a sensor owes its row nothing, and is shown as current there. If it then hears of that sensor while it is still looking back, it is shown at its
  last cursor before that. Held rows needed the same, so they share the record.
- **A sensor that is relabelled meanwhile** has its run listed, and cut where the root saw the retirement.

## What still reads in one step

A depot that starts with no saved totals at its cursor rebuilds its evaluator before it reports: its open windows, and each `for`. That has bounded memory now, but is not sliced. Totals are saved as soon as a
look back that trailed is confirmed, so that a restart seldom repeats it. The simulator's logs are too short to need slices, so one seed in three has a world with a slow `Pace`. The lab's checker does not
know of `looking_back`, since no benchmark's log is long enough to show it.

## Why `ListedLate` was met in a fifth of all seeds

It excuses a run that is covered and not yet listed while its depot looks back, and 422 of CI's 2,000 seeds needed it. The known issue is only about depots that take over 2 s to read a rule's `for`.

| Change | Seeds that need it |
|---|---|
| None | 225 of 1,000 |
| The simulator's slow depots also wait up to 2 s before they report. They had that switched off | 72 of 800 |
| With the three fixes below | 1 of 400 |

The excuse had hidden three faults of the product:

- While older log was being fetched, the search did not begin at all, though the last `for` was on the disk. A rebuilt depot fetches two days.
- A second rule was not searched for until the look back for the first had ended.
- A sensor of which nothing had been read yet passed for decided.

For the first two the preview now searches by itself, only until it can tell which runs are excursions. Restarting the look back for each new rule would have been less code, but a stream of edits would then starve it.
