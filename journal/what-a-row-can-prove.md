# What a row can prove, and one last row for a group that has left

**Status.** It stands.

**Problem.** Six bugs in judging rows, all found by outside tests of alarms on real processes. Five were open in 0.5.0:
[a distinct count waited for its window](bugs/distinct-count-alarm-waits-for-its-window.md), [some nulls cleared nothing](bugs/case-alarm-hides-the-next-breach.md),
[a returned sensor paged for its absence](bugs/returned-sensor-pages-for-its-absence.md), [a sliding mean was not judged once its sensor had left](bugs/sliding-breach-of-a-group-that-has-left.md),
and [such a breach paged again once forgotten](bugs/retired-sensor-paged-every-week.md). The sixth needs no fault: a live reading that came ahead of its backlog raised `breached` on
`sum(elapsed)` at 10,800 s, where the truth was 60 s. This entry replaces what those five leave open.

## Which way a row can move

`row_fold` named one of five folds for each query, and called everything else a mean. `Catalog::drift` works it out from the figure, with the range of each term from the `WHERE` and from each `CASE`.
So degree-minutes, `sum((value - 8) * elapsed / 60) WHERE value > 8`, can only rise. What it cannot prove waits for its window, as before: `value - max_c` under `value > max_c` is one such.

A late reading can lower any row that reads `previous` or `elapsed`, so "can only rise" was false for the very query that it had been added for.

| Option | Why not |
|---|---|
| Wait for the window's end | A day late, which was the earlier bug |
| Raise nothing that rests on one gap | A row has no readings in it to show that |
| **`possibly_breached` at once, and `breached` after 60 s** | Chosen. The 60 s is a guess at how soon a backlog follows, and was not measured on real gateways |

A window that has ended does not wait, or every short window would be a minute late. Nor does a row over `latest`, whose breach may last only one reading.

## Null rows

**A wrong guess.** The plan was to call a null row well if `is_blank` showed that its sensors had read. But only counts and sums say so. A maximum that matched nothing is blank too.

| Option | Why not |
|---|---|
| Every current null is well | A sensor whose period is longer than the window would clear its own alarm between two warm readings |
| Null is well if no sensor is silent now | A sensor that was dead for one whole window, and is back and still warm, clears its alarm |
| **Turn the proof round** | Chosen. The old code listed the forms that can be null, and each one that it missed hid breaches for good. Now a null is missing readings only if any reading is proved to give a number |

A form that cannot be proved now errs by clearing on a complete and empty window, and its next breach pages. `avg(value - previous > 2)` is one that has changed sides.

## A group's absences

A lifetime was one range. Keeping a set of ranges for each of a million groups would cost memory for a rare case, and reading every depot's outline in each round would cost time.
So the index keeps one bit for each depot and group, "its sensors all left, and one came later", and only such a depot's outline is read. Gaps between depots follow from the versions that it had already.

## The last row

The present row of a group that has left loses a window at a time, so a mean that was always well can drift past its limit. Its *last row* does not slide: it ends at the leaving, or at the last reading if its depot was slow to hear.

| Option | Why not |
|---|---|
| Enter it in the backlog of windows | A week's outage enters thousands of windows for one row. And the open window of its last readings may not end for a day |
| Judge it as entries are applied | The same open window |
| **Work it out in each round, while any of its readings is in the present row** | Chosen. It costs the windows of one row, as it did while the group lived. After that its readings are `too_late` |

That an alarm has stood is one moment in `reported`, written as the alarm clears, and kept as long as the windows. It was written at the leaving at first, but a round that began before the leaving
can raise after it. An alarm whose row had been inside its limit since writes none, so it no longer hides a breach from the outage.

## A proxy's page

Any 2xx passed for a delivery, so a proxy's "back in a moment" swallowed a breach. A reply must now be empty or JSON. Demanding a real status too would refuse the proxies that let only alerts through.
So a success that is no status counts as a failure only at an address that has given a real one. A root that first leads during the outage, behind a proxy whose page is empty or JSON, has nothing to tell by.

## A gateway that is hours behind

Each of its readings is its sensor's newest, so none is late, and the row was `current` while nobody knew how warm the fridge was. Such a sensor is now `silent`, which already makes rows stale and keeps alarms standing.

| Judged by | What happened |
|---|---|
| `logged_at` alone | Not built. A log stays ahead for days after one fast clock, and all its sensors would be silent |
| The depot's best date | Four simulated cases failed, in which the roots' time steps an hour ahead. Every sensor of the fleet fell silent |
| **The earlier of that date and the depot's own clock** | Chosen. A depot whose clock is as slow as its gateway is behind misses it, and has the alarm `clock` |

`silent` gives each sensor's last log time, so such a sensor costs a few bits in each report that has a reading of it. It needs a bit of its own too, or a quiet depot's would never be shown: those wait for the sensor to stop.

## In the simulator

The judge of alarms was in the daemon, where no seed reached it. It is now in `root`, and one seed in eight has a world with limits. The first 400 such worlds raised 4,579 alarms on rows and cleared 1,176,
and found nothing wrong in it after the fixes above.
