# Twenty times Coldway

**Problem.** At 30,000 depots, 800 hubs and 1,000 queries [the root fell behind](runs/many-machines.md#twenty-times-coldway):
lag p99 was 33 s, and recovery took up to 275 s.

**Result.** In ten minutes of real processes, lag p99 is 2.2 s, share is 0.51%, and there is no violation. **Recovery is
still a miss:** up to 1.13 s, against a target of 0.72 s.

## Measuring it on a busy machine

`tiertrack-lab scale` needs about 12 cores and over 30 GB at this size. It collapsed at 800 hubs and then at 400, on a
machine with a load of 100: the root's threads ran for 95 s and waited for 1,580. It ran [only later](#where-a-recovery-goes).
We considered copying one hub's messages to many, but copies would ignore their grants.

Instead the fleet runs in virtual time, as slowly as it must, and the root's commands are recorded. Replaying them
measures the one thread that applies them, in its own processor time. It leaves out decoding, consensus and screens.

```sh
tiertrack-lab traffic --hubs 800 --queries 1000 --warm-up 30 --seconds 130 --fault kill --record tape   # 12 min, 28 GB
tiertrack-lab replay tape
```

One tape, single replays. Other load on the machine moved these by up to a half.

| | Thread busy | Of that, ticks | Slowest report | Wait p99, worst |
|---|---|---|---|---|
| Before (dc2e55a) | 46% | 11% | 112 ms | 244, 341 ms |
| Arrays for tracks and totals; cheaper parking | 24% | 8% | 52 ms | 55, 88 ms |
| And counted peaks; fewer reviews | 15% | 3% | 1.7 ms | 8, 43 ms |

## What changed

- **Arrays.** Each value in a report took about a dozen B-tree searches. Groups are numbered, so
  [totals](../crates/protocol/src/root/totals.rs) need none, and [tracks](../crates/protocol/src/tracks.rs) lie side by side.
- **[Peaks](../crates/protocol/src/root/peaks.rs).** When a national maximum fell, 30,000 depots were asked for the next.
  At each minute's end, every cohort was asked about every region's peak. Now the root counts the parts of each value.
- **Reviews.** Every depot that came back had some 300 national rates reviewed, over 800 cohorts each. The test was
  whether a grant differed from its target, and a rate has no target.
- **Parking** a depot took 12 ms, and takes under 5. With a machine of depots lost, each of 800 hubs parks one every 10 s. That
  alone would have filled the thread, and both earlier runs lost a machine. We did not repeat that fault.
- **Routine reports are proposed at most every 25 ms.** Snapshots are counted in log entries, so with an entry for each
  report they could come every ten seconds.
- **A query edit [revises layouts](../crates/query/src/revision.rs)** and does not compile them again.

We did not pipeline proposals or shard the state by query. A thread that is 15% busy needs neither.

## Real processes

`generate --hubs 800 --queries 1000`, then [on many machines](../docs/lab.md#many-machines) `reparent --seconds 570 --seed 7`
with `watch --sample-queries 16`. Every depot's count was checked in every answer, and every row of 16 queries drawn by
the seed in 69 snapshots. Roots started 95 s before the load, and the rest 60 s before.

Machines were virtual, with 8 AMD EPYC cores and 32 GB, joined by tunnels with 1,500-byte packets and no added delay. Their
speeds differ by up to a factor of two. Three held a root each, one the watcher, and fifteen 2,000 depots each. **Depots'
logs were on tmpfs**, and the roots' on disk. Builds had 16 codegen units. No machine was lost. Both runs are in
[`runs.json`](../benchmarks/scale/runs.json).

| | Target | First run, 3 machines of hubs | Second run (d11dc83), 6 of hubs |
|---|---|---|---|
| Share: mean, worst 60 s | 1% | 0.54%, 0.996% (**1.003%** with the gaps between samples) | 0.51%, 0.79% (0.89%) |
| Lag p50, p99, worst | p99 3 s | 1.2, 2.3, 33.8 s | 1.2, 2.2, 3.8 s |
| Recovery from 11 hub losses: least, median, worst | 0.72 s | 0.51, 0.79, **1.28 s** | 0.54, 0.68, **1.13 s** |
| Rows checked against SQLite, and wrong | | 225,277 and 0 | 225,277 and 0 |
| Depots with every reading covered at the close | all | all | all |
| Violations | 0 | **47**, of progress | 0 |
| Leading root | | 2.0 cores, 5.3 GB | 1.6 cores, 5.5 GB |

**The first run stumbled at both ends**, where 1.2 million sensors start or stop in one second. At the start, the hubs'
machines were 97% busy, depots left hubs that seemed slow, and up to 114 hubs were throttled for over a minute. At the end,
answers took over 5 s. Between the runs we changed four things:

- With all of a depot's sensors silent, an answer walked all its measures to find the rows affected. It is now stale in
  every row at once.
- Batches were bounded by the bytes just read, which may be the last pieces of a hundred large reports. They are now
  bounded by what has been decoded.
- A lone hub's charters go in pieces, so that it decodes one while the root encodes the next.
- Hubs got twice the machines. Hubs' budgets also became a shared pool meanwhile. So we cannot say what each was worth.

**Lag leaves out the first 30 s**, because the lab owes a depot progress only after that. In the second run, coverage was
up to 5.9 s old (98th percentile of depots) for about ten seconds after the readings began.

## Growth

![Growth](../benchmarks/scale/growth.svg)

The same commit, kind of machine and scenario. The two smaller runs had `--seconds 170`, and so only three hub losses each.

| Times Coldway | Queries | Root cores | Root MB | Steady ingress | Lag p99 | Recovery | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 300 | 0.10 | 209 | 3.6 kB/s | 2.09 s | 0.32 to 0.48 s | 0 |
| 5 | 1,000 | 0.38 | 1,335 | 20.5 kB/s | 2.11 s | 0.47 to 0.48 s | 0 |
| 20 | 1,000 | 1.58 | 5,453 | 80.2 kB/s | 2.19 s | 0.54 to **1.13 s** | 0 |

From 5 to 20, processor, memory and ingress all grow in proportion to the fleet.

## Where a recovery goes

With priority over the machine's other work, `scale --hubs 800 --queries 1000 --stagger 60 --screen warm_units` does run in real
time. I logged each step at the root through eight hub losses (`--seed 43`, a little after b5caf67), which took 0.43 to 0.78 s.

| Step | ms |
|---|---|
| The crash, until the next hub looks up all 38 depots | 30 to 45 |
| Their charters, 33 KB, are encoded | 75 to 145 |
| The hub decodes them, welcomes the depots and hears their openings. The harness does all this on one thread | 115 to 300 |
| The adoption, its sync and the first report | 40 to 150 |
| The next frame of the stream. They are 200 ms apart, and one of 30,000 sources takes up to 70 ms to make | 50 to 220 |

**So my guess of a crowd in two parts was wrong**, at least here: every crowd moved whole. Most of the time grows with the number of
*queries*, of which this fleet has 1,000 to Coldway's 300, and not with the number of hubs. What does grow with hubs is that commands wait:
most ticks took 60 to 110 ms, and one in every 6.5 s about 180.

| Tried | What it showed | Kept |
|---|---|---|
| Charters in pieces, so that the two ends overlap | It was built already, but happened in two losses of eight. A refund ahead of them, or any other job, turned it off | Yes, without those conditions |
| A snapshot copied the totals and peaks, which it does not save | Without them the copy takes 12 to 63 ms. The slow tick stayed: it comes half a second later, when a review touches every cohort and each copies its shared accounts | Yes |
| Trimming the heap every 5 s | It took 17 to 123 ms at this size | Now less often when it is slow |
| A fifth of the effort for reviews in a large fleet | 76 slow ticks in 80 s against 98, but the machine's load went from 53 to 135 between the runs | No: not shown to help |

Four runs on the shared machine had worst recoveries of 6.1, 1.5, 0.8 and 1.5 s, the last of them with the last three changes. That is mostly
a measure of the other work. In the first the root had no priority over the harness's 400 threads, and lag p99 was 3.6 s; in the others it was 2.3.

## Wrong guesses

- **Counting peaks gave wrong answers for twenty minutes.** After a query edit, a depot's part was added to a maximum a
  second time. That had been harmless, but a count never forgot it, so the maximum never fell. The simulation passed 2,000
  seeds because none of its fleets was wide enough to use the new code. A 40-hub run and a review found it, and small
  fleets now take that path too (9fdb5ff). A fast path that only large fleets take is a path that no test takes.
- We expected the replay of the old code to show a full thread. It showed 46%. So B-trees alone did not explain the old
  runs; slower machines, snapshots and parking are the likely rest, and we did not separate them.
- We blamed slow ticks on the routine sweep, and capped it. Ticks hardly changed. Printing what was waiting showed the rates.

## Still poor

- **Recovery.** Seven of eleven losses were within 1.5 times Coldway's worst, and the median is 1.46 times its median. Three
  took about a second. We guessed at a crowd that arrives in two parts, but [saw none](#where-a-recovery-goes) with simulated hubs.
- **A query edit still stalls a large root.** With `scale --hubs 200 --queries 1000 --add-query` it was answered after 1.6 s
  (3.1 s before), ended the stream, and every depot was covered again after 5.1 s. Each layout that it touches is still
  copied and hashed whole, under the lock. It was not tried at twenty times.
- The watcher followed 16 queries. A screen of all 1,000 was not tried at this size, nor was the loss of a root.
