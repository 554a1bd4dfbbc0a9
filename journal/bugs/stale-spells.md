# Ten seeds in which a depot was stale, or a row was late

**How they showed.** Five of the first 2,000 seeds, and five of 2,000 new ones, at 5365d4bb. Each was shrunk and traced. No answer was wrong in any.

| Seeds | Cause | Now |
|---|---|---|
| 1160, 501878, 501911 | A damaged or rebuilt depot asked its hubs one at a time for each of several missing parts, and waited 12 s for one that nobody had. A round for totals that nobody had took up to 5 s | See [holes](../holes.md) |
| 501332 | A current depot got back part of an old hole, and then waited for the rest as for a new one | The same |
| 1924, 500795 | A backlog of a few pieces waited 10 s for each | Fixed for short ones, below. One of 1924's worlds still fails, and longer ones are listed |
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

| Limit | Entries | Counted after, before | Now |
|---|---|---|---|
| 0.6% | 640 | 11.5 s | 2 s |
| 0.6% | 960 | 21.5 s | 2 s |
| 0.8% to 2% | Either | 2 s at most | The same |

Two seconds is the beat. The test is `a_backlog_of_a_few_pieces_does_not_make_its_depot_stale_under_a_low_limit`.

## Why a clone that hangs up keeps its place

It could lose that at once if it has yet to report. But its hub cannot tell a stop from a dropped link, and a clone on a flaky link would then never finish its rebase, so that its readings never counted.
