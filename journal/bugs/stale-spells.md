# Ten seeds in which a depot was stale, or a row was late

**How they showed.** Five of the first 2,000 seeds, and five of 2,000 new ones, at 5365d4bb. Each was shrunk and traced. No answer was wrong in any.

| Seeds | Cause | Now |
|---|---|---|
| 1160, 501878, 501911 | A damaged or rebuilt depot asked its hubs one at a time for each of several missing parts, and waited 12 s for one that nobody had. A round for totals that nobody had took up to 5 s | See [holes](../holes.md) |
| 501332 | A current depot got back part of an old hole, and then waited for the rest as for a new one | The same |
| 1924, 500795 | A backlog of a few pieces waited 10 s for each | Listed. A fix for short ones was taken out again, below |
| 1737 | A clone was given its turn, and was switched off before its first report. It kept the place for 10 s | Listed |
| 1300 | A hub failed just as it was told to change its depot for the clone. The move took 2.6 s, and the fetch of a log that only that hub had took 5 s more | Listed |
| 71 | A hub failed on a lossy network, with its last report. The root gave up on it after 2.4 s, and the standby's welcome came 3 s after that | Listed |
| 500377 | A depot heard late of a sliding query of 1,000 windows. The others had used their hub's rounds for the past, and it was granted none in a minute with little to spare | Listed |

## A short backlog waited for spare budget

A piece is sized at an eighth of a hub's share of a minute. With two hubs that is over a third of what ten seconds may carry, so with routine reports it ended all spare until it had left that window.
The minute stood at 40 to 57%, no hub was throttled, and the depot was stale.

| Option | Against |
|---|---|
| Name the hub as throttled | The contract allows that only from three quarters of the limit |
| Send a short backlog whatever the budget | A shuffled month is a stream of short ones, and would take other depots' reports |
| Judge all spare by the minute alone | A long backlog would then go in bursts that fill it |
| **Judge a backlog of up to one step's entries by the minute alone** | Longer ones still wait |

Only the last was built. Hubs are told the minute's use already, so the wire is the same. In the simulator, with two hubs:

| Limit | Entries | Counted after, without it | With it |
|---|---|---|---|
| 0.6% | 640 | 11.5 s | 2 s |
| 0.6% | 960 | 21.5 s | 2 s |
| 0.8% to 2% | Either | 2 s at most | The same |

Two seconds is the beat. That is commit bb3584d6, and **it was taken out again.** It shares the second option's fault: a depot that sends 400 events at every beat makes a stream of short backlogs,
and other depots were then stale for 3 s in all. `a_depot_that_makes_up_events_at_every_beat_makes_no_other_stale` caught that. One depot's wait under an unusual limit is the lesser harm.
The next thing to try is to let each depot hurry one backlog in a minute.

## Why a clone that hangs up keeps its place

It could lose that at once if it has yet to report. But its hub cannot tell a stop from a dropped link, and a clone on a flaky link would then never finish its rebase, so that its readings never counted.

## A second search, at c2a07625

These were shrunk, and sorted by their plans and the ends of their traces. None was traced in full, and none was fixed.

| Seeds | Seems to be |
|---|---|
| 511498, 513418, and by their plans alone 511157, 512147, 512340, 512771 and 513314 | Waits for holes, which are still the commonest cause. 1160, 501332 and 501878 still fail too |
| 510427, 510616 | A new sliding row's past |
| 512372, 512818 | A full disk, with a new query's fetch or with a move |
| 511093 | A hub that fails on a lossy network |
| 512236, 512830, 513237, 513758 | Not known. Each has a clone, and the last three have a limit of 0.6% |
| 511317, 513085 | Not known |

510585, 512573, 513456 and 513988 were not shrunk. Of the five in which a depot's list was not the roots', 510472 and 513049 change a rule twice, and 513217 restarts a depot after one change.
511798 and 513976 have shuffled readings.
