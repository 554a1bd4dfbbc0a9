# A few minutes of overload stopped every report, for good

**Fixed.** Four hubs of 1,500 sensors were given six exact queries by sensor, or a thaw of every unit under ten rules. After three to six minutes nothing
more counted. Every depot was stale under `throttled`, ingress was a fifth of the limit, and taking the load away did not help. Only restarting the root did.

## Why no test had it

The simulator's floods had at most 70 queries over a few dozen sensors, so a report always fitted one grant. The bug needs reports of a tenth of
a minute's budget or more. We wrote a case with hundreds of sensors and exact 10 s windows by sensor. With no fault at all, the existing judge of promise 6
failed 6 of the 25 shapes that finished, all of them with at least 1,200 rows a hub.

## It was four faults, and we had guessed one

A replay of a stuck root had shown the first. Fixing only that left half of the simulated shapes failing.

| Fault | What happened | Cure |
|---|---|---|
| 1. Any grant was the hub's turn | Two large reports spaced the next 17 s apart. The wait ran from the last grant of any kind, and each hub had a small message every 9 s. So no report was paid for, and the estimate of a report's cost never fell | An account remembers when it was last paid to start a report. Reports queue by that |
| 2. The spacing was believed though nothing was being sent | It comes from what the last two reports cost. After a report of a whole minute, hubs sat idle for longer than the contract excuses | A report may be put off past freshness only while the last 10 s or the last minute has used three quarters of the limit. That is the contract's own test |
| 3. A lone hub saved up a quarter of the whole budget before it began | 87% of the limit can be granted. With 22% lying unused, ingress stood at 73%, and depots may be stale only from 75% | A lone hub is told of half its share |
| 4. A hub sat on credit while it waited for the rest | It had 7.4 KB of a message of 9 KB. It sends a part only upon a grant, and there was no room for one. Ingress stood at 71% | The root grants one byte |

Five shapes (hubs, sensors at each of four depots a hub, queries), with the first versions of the cures:

| Cures | 1, 100, 6 | 1, 100, 12 | 1, 200, 4 | 1, 50, 24 | 2, 50, 24 |
|---|---|---|---|---|---|
| None | fails | fails | not run | fails | fails |
| 1 | fails | | | fails | |
| 2 | passes | | | fails | |
| 1 and 2 | fails | | | fails | |
| 3 | fails | fails | fails | fails | fails |
| 3 and 1 | passes | passes | passes | fails | passes |
| 3 and 2 | passes | passes | fails | passes | passes |
| 3, 1 and 2 | passes | passes | passes | passes | passes |

The fourth showed only later, when the third was narrowed to lone hubs.

## What we tried and took back

- **Pacing reports only by the last report,** so that other messages never put one off. It is the obvious cure, and it takes budget from moves. At a twentieth of the
  default limit, a copy then took its depot's place in 6 of 24 timings, against none before. So while the limit is really in use, other messages still go first.
- **Having every hub save up a sixteenth of its share,** in place of a quarter. Under tight limits that is less than one report, so each was begun and then held, and a dead hub was named as
  throttled. With a floor of one packet, the model hubs of the budget's unit test used only 60% of the limit. With two hubs and an eighth, a long backlog made other depots stale.

## On real processes

`tiertrack-lab bench flood --variant overload --hubs 2`, one run each, on a busy machine. The new build is d34a6f06.

| | 0.3.0 | With the cures |
|---|---|---|
| Violations | 722 | 0 |
| Mean share of raw volume, of a limit of 2% | 0.91% | 1.75% |
| Readings archived, of 1,349,694 | 80,578 | 1,179,110 |

With the six exact queries, and with the thaw, reports went on for the whole of a run of ten minutes.

## What it shows of the design

Each of the four is a place where granted or reserved bytes lie unused, and only 12% of the limit may. The budget now has more rules than before, and it should have fewer.
A simpler one should keep `cases/overloads.rs`, and begin from this invariant: if any hub is waiting and ingress is under three quarters of the limit, some hub is sending.
