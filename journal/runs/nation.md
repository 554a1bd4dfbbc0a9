# Changes and storms at twenty times Coldway

The last run was [on 256 machines](#on-256-machines). It showed no wrong value, and **missed most of its targets.**

## On 28 machines

We made four runs of `nation --seconds 420 --seed 7`, with 30,000 depots, 800 hubs, 1,000 queries and three roots as real processes, on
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

### Violations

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
| `scale --queries 1000 --roots 3 --add-query`, 40 and 200 hubs | The first two points of [the plot](../../benchmarks/scale/outlines.svg). The third is run 3, and the point apart is the run below. A new query covers all in 1.4 and 8.8 s. |
| `scale --hubs 160 --queries 1000 --roots 3 --starve 60`, as run 4 | **3,529 moves, and 11.6 s to recover.** This starves all three roots, and a calm root is so idle that each was stopped for 84 to 97% of the time. |

## On 256 machines

We ran `nation --seconds 460 --seed 7` once. The build was 3449ff0 with [two cures for the storm](../overload.md#after-an-outage), c52b3a2 and 08790b3.
It had excursions and the archive, which the four runs above did not. [`nation.json`](../../benchmarks/scale/nation.json) has the checker's figures.

Each root and the watcher had 8 cores. Machines of one core held 8 or 9 hubs (96 machines) or 192 or 193 depots (156), so a sixth of the hubs was 16 whole
machines. Depots' links had 135 to 165 ms and 1% loss, and hubs' links 20 ms. Depots' logs were on tmpfs, and each machine of hubs had its own folder for the archive.
The machines were virtual, their speeds differ by up to a factor of two, and their hosts took up to a quarter of their time. None was lost.

We had meant to run `--seconds 640`, which goes through every case twice, but the machines took so long to start that there was no time for it. So the three cuts were
made again with firewall rules of our own, and given to `check --faults`: the leader at 328 s for 12 s, other hubs at 349 s for 18 s, and every uplink at 400 s.
They had less rest between them than the first ones had. **The empty disk was tried only once.**

| Case | Aim | First | Second |
|---|---|---|---|
| A query is added: answered in | 1 s | 0.52 s | 0.81 s |
| ... depots that turn stale | None | None | None |
| ... covers every current depot in | 10 s | 4.2 s | 5.2 s |
| Every uplink is cut for 60 s | 15 s | **27 s** | **61 s** |
| ... until half the depots are no longer stale | | 8 s | 18 s |
| A sixth of the hubs is cut off | 6 s | **10.9 s** | **15.4 s** |
| ... for the median hub's depots | | 5.3 s | 7.5 s |
| ... lag p99 elsewhere, in the worst 10 s | 3 s | **3.1 s** | **3.4 s** |
| The leader is cut off | 4 s | **5.3 s** | **8.7 s** |
| ... for the median depot | | 1.9 s | 4.1 s |
| A root returns with an empty disk: lag p99 | 3 s | 2.7 s | |
| ... recovery when it was killed, as leader | 4 s | **6.3 s** | |

When calm, lag p99 was 2.7 s. Each of the three leaders then took **1.6 cores and 2.2 to 3.3 GB**, and the largest root peaked at 3.7 GB. That includes answering the
watcher. A follower that had just lost all its hubs' links took 0.5 cores. Share was 0.62% after the first minute, and never over 1.2% in any minute.

### Violations

There were 588 million readings, and 234,382 rows and 2,127 excursions were checked. No row was outside its bound, and no staleness was hidden.
The archive's pace was checked, but not its contents.

| Kind | Number | Cause |
|---|---|---|
| Promise 6, progress | **19,657** | About 780 and 2,000 depots were stale for seconds when hubs were cut off, and 390 when the second leader was. The rest came after the second outage. The first outage had none. |
| Counts | **911** | All are from the closing snapshot, 43 s after the second outage, in which 913 depots were not yet covered to the end. They are late, and not wrong. |
| Faults that took no effect | 57 | Our mistake. Everyday drops that began in the second outage had no packets to drop, since our rules had dropped them first. |

### Where the time went

- **The first outage moved almost nobody**: 9 depots in its first 19 s. Yet 10 s after it ended, just as a minute's windows closed, 29,000 depots were more
  than 5 s behind. The leader used 3 of its 8 cores. So we take it that reports were queueing for the one thread that applies them.
- **After the second, a follower could not keep up with the leader.** It used one full core and almost nothing else, answered nothing for 38 s, and let its hubs go.
  Hubs looked for a root 668 times in ten seconds, and each new link needs a sync. [We had foreseen this](../next-limit.md). The last 30 s of the 61 also had every
  sensor falling silent, at the end of the load, and the machines packing their records.
- **Machines of one core were full for the first 6 s after each outage.** That was 13 of those with hubs the first time, and 61 the second, when the root took 62 hubs
  for silent. It also took about 50 for silent while queries were being changed. Their depots were moved for nothing.
- **A sixth of the hubs is 5,000 moves**, which went at 400 to 1,000 a second. That is slower than on 28 machines. Their first fallbacks were on 16 machines, the busiest machine was at 93%,
  and the build has more to do. We did not separate these.
- During the faults, and until the load ended, the watcher had each answer within 0.35 s of its `time`, so it added little to these figures.
