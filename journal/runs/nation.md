# Changes and storms at twenty times Coldway

Four runs of `nation --seconds 420 --seed 7`, with 30,000 depots, 800 hubs, 1,000 queries and three roots as real processes, on
28 machines of 8 cores. Depots' links had 150 ms and 1% loss, and their logs were on tmpfs. `watch` followed 16 queries. From
350 s a script also held the leader to half the processor time of its last 20 s, for a minute.

The builds were 66af6d3 and [the cures for overload](../overload.md) as they were found. They had none of the features that
came after that commit, such as excursions, the archive and the staging of backlogs.

- **Run 1** started the roots 68 s before the load. It never admitted all its depots, and was abandoned.
- **Run 2** had the first cures, and an easier start of 99 s. Runs 3 and 4 had 62 s and 66 s.
- **Run 3** also rested between frames. Nearly every hub ended up linked to one follower, whose queue the leader could not see.
- **Run 4** counts that queue. It was stopped at 436 s and **not checked**. Its figures are from a poll of the API every 2 s.

| Case | At 523ac1b | Aim | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|---|
| A query is added: answered in | 503 | 1 s | 0.45 s | 0.58 s | Not measured |
| ... depots that turn stale | All | None | None | None | None |
| ... covers every current depot in | 100 s | 10 s | 3.5 s | 5.4 s | Not measured |
| Every uplink is cut for 60 s | 62 s | 15 s | **34 s** | **Not by the end** | **40 s** |
| A sixth of the hubs is cut off | 15 s | 6 s | 4.4 s | 5.3 s | None stale |
| ... lag p99 elsewhere, in the worst 10 s | Most fall behind | 3 s | 2.6 s | **3.2 s** | Not measured |
| The leader is cut off | 7 s | 4 s | 3.1 s | **4.05 s** | None stale |
| A root returns with an empty disk: lag p99 | Not tried | 3 s | 2.6 s | 2.6 s | None stale |
| ... in the 10 s in which it was killed, as leader | | | 4.3 s | 3.6 s | |
| Half the processor time: depots moved meanwhile | Not tried | None | None | **About 400** | **28** |
| ... all current after | | 10 s | 8 s | **Not by the end** | 8 s |
| Leader when calm, cores | 1.6 | 1 | **1.3** | 0.9 | **1.5** |
| Leader when calm, and at its peak, GB | 5.7 | 2 | **3.0, 4.3** | **2.5, 2.9** | **2.8, 3.4** |

The leader's cost depends on how many hubs' links it has, and includes answering `watch` and the poll.

## Violations

Each checked run had 540 million readings. No row was outside its bound, and no staleness was hidden.

| Run | Promise 6, progress | Counts |
|---|---|---|
| 2 | **193,770.** A few came after the uplinks' return, and the rest while the leader was starved, which the promise does not excuse. | None |
| 3 | **113,304**, from the uplinks' return to the end. | **459** at the close, when many depots were still stale. |

## Smaller fleets

These ran on one machine of 8 cores, with the lab beside the roots.

| Run | Result |
|---|---|
| `bench edits --hubs 40 --seconds 100`, twice | No violation. Lag p99 2.5 and 2.6 s. A new query covers all in 1.7 s. Queries are answered in up to 146 ms and tokens in 5 ms. **`fleet apply` takes 0.5 to 1.3 s**, against 250 ms. |
| `scale --queries 1000 --roots 3 --add-query`, 40 and 200 hubs | The first two points of [the plot](../../benchmarks/scale/outlines.svg). The third is run 3. A new query covers all in 1.4 and 8.8 s. |
| `scale --hubs 160 --queries 1000 --roots 3 --starve 60`, as run 4 | **3,529 moves, and 11.6 s to recover.** This starves all three roots, and a calm root is so idle that each was stopped for 84 to 97% of the time. |

The run on 250 small machines was not made.
