# What a change of queries costs a depot

**Status.** It stands. [Bugs since](bugs/by-decision.md#changing-queries).

**Problem.** Two hours of `bench chaos` at 9682abd broke promise 6 (progress) 338 times, though half-hour runs passed.
Each time, depots under a large hub were stale for up to 4.4 s. The cause was that every change of any query made all
1,500 depots read up to an hour of their logs, at the same moment.

**Choice.** When a depot gets a new layout, it carries its running totals over in memory instead of rebuilding them from
the log.

**What decided it.** Late in the hour, one new query cost each depot 27 to 29 ms of processor time before, and 1.8 to
3.3 ms after. The same two hours then had no violation.

## Finding the cause

Our first guess was [the new rule for saving traffic](replaced/running-short.md), since those hubs were not named as
throttled while others were. Our second was a crowded machine. The logs fitted neither well: in four of the eight
episodes, a depot found its hub *silent* when no fault had touched that hub. So we counted such complaints by the time
of day, instead of by the time into the run:

| Minutes past the hour | 0 to 9 | 10 to 19 | 20 to 29 | 30 to 39 | 40 to 49 | 50 to 59 |
|---|---|---|---|---|---|---|
| 9682abd, its one full hour | 2,332 | 4,005 | 9,401 | 10,638 | 15,911 | 19,567 |
| 9682abd, the hour after | 3,748 | 6,627 | 7,286 | | | |
| 9f020d5, with the fix: the same seed and cores | 2,146 | 2,250 | 3,018 | 3,541 | 4,390 | 2,489 |

In the first and last rows, two more networks ran on the machine's other cores from about minute 25 or 28. Real faults
account for some complaints.

All eight episodes came between 45 and 59 minutes past. What fills up over an hour, and is empty on the hour, is an
hourly window.

A new layout gave a depot a new evaluator, which was built from the log, back to the start of the oldest open window.
Coldway has 30 hourly queries. On a depot's own machine that is harmless. On ten shared cores it took all of them for
seconds, just when each hub had its own burst of work. A short run never has an hour in its logs, so no quick reproducer
showed it.

## Options

| Option | Verdict |
|---|---|
| Stagger the welcomes | Not built. It spreads the same work, and a new query would be answered later |
| Save open totals on disk | Not built. It would help restarts too, but it is a second truth beside the log, in a new format |
| **Carry totals over from the evaluator in memory** | Chosen. The new evaluator keeps each total whose aggregate, sensors and predicates are the same, and each run of a `for`. A new query's windows start in the future, so there is nothing to read for it |

The risk is a total that is carried over when it should not be. A property test compares the result with a fresh start,
over random fleets, queries and logs. Another test trims the log away first, so that any attempt to read it shows.

`benchmarks/query-change` gives the processor time that one new query costs each depot. We ran it on two demos side by
side, three times each at five points of one hour:

| Minutes past the hour | 2 | 15 | 30 | 45 | 57 |
|---|---|---|---|---|---|
| Before (cdfb673), ms | 4.1 to 5.1 | 9.0 to 9.4 | 14 to 20 | 20 to 23 | 27 to 29 |
| After (9f020d5), ms | 1.9 to 2.6 | 1.6 to 2.8 | 1.7 to 2.8 | 2.1 to 3.2 | 1.8 to 3.3 |

For 1,500 depots, the last column is 43 core-seconds against 4. [The two hours, run again](runs/two-hours.md) on the
same seed, had no violation, and the worst recovery fell from 37 s to 13. That is one run, and it had three smaller
fixes in it too.

A review found two more needless reads of the log, which are gone too. A query whose first window had just begun made
the log scan its last segment for that window's start. And the values at a cursor that had no snapshot were rebuilt from
nothing, instead of from the snapshot before it.

## What still reads far back

- A restart reads the open hour once.
- A `for` that is new to a depot reads that far back, for each sensor whose condition holds.
- A sensor that has been silent for a minute or more costs its depot one segment at each change, if some query reads its
  `previous` or has a `for`.
- A depot's first sensor to match an old windowed query makes it read that query's windows.
