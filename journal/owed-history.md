# After an outage the present goes first, and history is owed

**Status.** It stands. [Bugs since](bugs/by-decision.md#owed-history).

**Problem.** History travelled with the cursor. After 12 hours away, 4 of 29 stores were current in half an hour. The national fleet's entries and events would take 39 minutes of all the spare budget, so no pacing could help.

**Choice.** A depot that has missed over two minutes, and over 200 bytes of history, reports the present at once. Its cursor has a [debt](../crates/protocol/src/debt.rs):
**tumbling windows that end by `before` hold its log only up to `after`.** It pays newest first, in rounds that its hub grants to all members together, so that their entries merge.
While it has no hub it [goes on folding](../crates/depot/src/head_start.rs), so the first report is ready.

Excursions that began and ended in the outage are owed too, and are paid first.

## Owed excursions

They were 84% of the first reports once windows were owed, so the 30 s could not be met without them. [The code](../crates/query/src/evaluator/excursions/ended.rs) rests on three things.

- **Withhold only whole knots.** A track's events are tied together wherever the times that they speak of overlap. A knot waits only if it lies wholly in the outage, after every reading that was covered, and has no open run, cut or import.
- **Pay in a form that may be heard twice.** The payer finds the runs again from the log, so it need not know just what was withheld. An untouched run is one `Found`. One that late readings have touched is read again as of the paying cursor.
- **A restatement takes its edges from the list.** So a report that restates an owed stretch first tells those runs as they were. The list is then never wrong, only short, and ids are what they would have been.

| Option | Why not |
|---|---|
| Owe a [recheck](owed-rechecks.md) of every stay | It needs no new state, but searches the log once for each sensor and rule. Restated runs are also often `Thin`, which holds their pages for up to 5 minutes |
| Withhold only a plain `Confirmed` and `Ended` | Any run that a reordered reading has touched would go in the first report |
| Start the payer with no runs in progress, so that it needs no earlier log | It would tell of the tail of a run that was open. If the roots hold that as another version's repeat, the tail is listed as an excursion of its own |
| Keep an ended rule until its debt is paid | Its open excursions would go on paging. The report that passes its end pays all of its runs instead |

## Answers stay small

Each owed row names each debtor in `coverage`. With 10,000 debtors and 1,000 queries, the two ended windows that a snapshot shows would have held millions of names, and a daily query's until the very end.
We planned to pay those first, as a stage of their own. It is simpler **never to owe them:** the first report has them, at two entries for each windowed measure, which merge at the hub. Only a request with `from` now meets a debtor.

## Every payment has a grant

At first a grant was a time, and a depot paid until it got there. A stolen key could creep towards it by a millisecond a beat, with a full portion each time. A grant now names where the debt stands, so it serves once.
A depot offers when it is ready, so no grant waits for a pass over the log and then bursts with hundreds of others. A quiet depot wakes only to offer or to pay.

## Where the first design was wrong

| It said | The fault | What we do |
|---|---|---|
| A second outage widens the one debt | Windows between the two already hold later log than the first `after`. Their rows would claim less than they hold, and coverage would go back | A second outage is put on top, and is paid first. A third, with both unpaid, goes in steps as before |
| The first report completes the windows that were open at the old cursor | The root would have to know which those were, for good, and again for each outage | It enters what they held at `after`, and they are owed like the rest. One comparison then decides every window |
| Nothing, of sliding rows | One has a single coverage for all its panes, and its open pane is current. No coverage is true of a row with owed panes | They are never owed. A layout names its sliding queries, and the hub routes by feed, since a founding query can share a measure with a tumbling twin |
| Nothing, of new queries | A query's past is filled in from the whole log, so it would be paid twice | A debt names a version, and no later query is owed |
| Lost log holds its windows for good | A late reading may be in any window, so that is every window of every row that the depot is in | The debt simply stays. Rows go on naming `after`, other depots' late entries still show, and log that turns up is paid |

## What else was rejected

| Option | Why |
|---|---|
| A second cursor that follows through log time | It needs no memory at the depot. But a round is shorter than most windows, so each would be paid many times over, and the windows on screen would come last |
| A sliding query gets measures of its own | Measures would be numbered anew, and stored states keep values by those numbers |
| A flag in each feed | Feeds are in the digest and in what roots sign |
| The step's own entries are kept to pay with | A restart needs the pass over the log anyway. With one path, every simulated debt tests it |

## What the simulator found

`--owe` makes every gap of two beats a debt, which puts debts among all the other faults. Of the first 300 such seeds:

- One showed coverage going back. A depot got its first sensor in a row after the outage, and the row, which had lacked nothing of it, then named `after`. It now names the last cursor without that sensor, as a held row does.
- Six missed a row. A request from the beginning leaves out leading windows that are empty, and the roots cannot know how old the owed readings are. The judge no longer demands those while the source shows `owed`.

- 7100113 was [a bug of the depot's own list](bugs/a-depots-list-missed-offered-readings.md), which needs no debt.
- 7100083 was the judge's. A rebuilt disk reported before it had fetched the start of a spell, so an excursion was explained for less long than it might be, as is documented. The judge knew of trimmed and damaged log, but not of that.
  It now allows too short an explanation just while the covered cursor came from a disk with a gap.

One ordinary seed in four now draws that setting. Of 750 seeds with it, once excursions were owed, five were late, and two showed that a step which is folded in slices repeats each checkpoint's extremes.

Three more faults came out as this met other work:

- An amendment dropped the layout's list of sliding queries. The hub then took every row for a sliding one, and **dropped what was paid.** It now refuses a debt under a layout that lacks that list.
- The setting was at first a field of the tuning. A founding command is kept in parts, as bare bytes, so an earlier release's log no longer founded anything. Only a depot needs the setting, so it is now the simulator's to give.
- A debt that began at a break was never paid if a sensor had been relabelled, since the payer asked for the log's tip there. The judge had excused it for the hole before it, and now excuses only a hole in what is owed.

## Measured so far

In a rehearsal of 2 hubs, with a third away for 25 minutes, every store's first report had no entry and 40 to 234 events, and all were current in 1.1 s. That run ended five minutes later, before every depot had paid. [Twelve hours](twelve-hours.md) were run later.

## An owed run took another run's extremes

Real processes showed it: six depots with outages of over two minutes, and random backlogs, imports, restarts and edits of rules, whose lists were compared with the true runs.
Of 1,862 excursions in two runs, six had extremes that were too wide, and nothing else differed.

The pass that finds owed runs gave the run in progress the values of any event that it did not know as another's. It knew runs that end at a reading, and open ones.
But a restatement may also tell of an earlier run whose far end it did not read, or that was cut, as each batch of an import that comes newest first does. Now no event that names a run widens another.

The simulator had never met it. It needs a run that is confirmed, owed and never restated itself, while a late reading reaches an earlier and long one. Its imports have runs of 12 s, and a rule that was put later reads 1,000 readings on.
My first test passed without the fix: the late reading shared a log time with the one that ended the run, so that was read again.
