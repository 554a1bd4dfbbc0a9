# Twenty times Coldway: making the root's one thread enough

**Status.** It stands.

**Problem.** At 30,000 depots, 800 hubs and 1,000 queries, [the root fell
behind](runs/many-machines.md#twenty-times-coldway). Lag p99 was 33 s, and recovery took up to 275 s.

**Choice.** We made the thread that applies reports cheaper, with arrays in place of B-trees and with fewer reviews of
allowances. We did not pipeline proposals, or shard the state by query.

**What decided it.** That thread went from 46% busy to 15%, which needs neither. In ten minutes of real processes, lag
p99 was 2.2 s, share was 0.51%, and there was no violation. **Recovery still missed its target** of 0.72 s, at up to
1.13 s.

## Measuring it on a busy machine

`tiertrack-lab scale` needs about 12 cores and over 30 GB at this size. It collapsed at 800 hubs and then at 400, on a
machine with a load of 100: the root's threads ran for 95 s and waited for 1,580. It ran [only
later](#where-a-recovery-goes). We considered copying one hub's messages to many, but copies would ignore their grants.

Instead the fleet runs in virtual time, as slowly as it must, and the root's commands are recorded. Replaying them
measures the one thread that applies them, in its own processor time. It leaves out decoding, consensus and screens.

```sh
tiertrack-lab traffic --hubs 800 --queries 1000 --warm-up 30 --seconds 130 --fault kill --record tape   # 12 min, 28 GB
tiertrack-lab replay tape
```

The figures are single replays of one recording. Other load on the machine moved these by up to a half.

| | Thread busy | Of that, ticks | Slowest report | Wait p99, worst |
|---|---|---|---|---|
| Before (dc2e55a) | 46% | 11% | 112 ms | 244, 341 ms |
| Arrays for intervals and totals; cheaper parking | 24% | 8% | 52 ms | 55, 88 ms |
| And counted maxima; fewer reviews | 15% | 3% | 1.7 ms | 8, 43 ms |

## What changed

- **Arrays.** Each value in a report took about a dozen B-tree searches. Groups are numbered, so totals need none, and a
  cohort's intervals now lie side by side.
- **Counted maxima.** When a national maximum fell, the root looked through 30,000 depots for the next. At each minute's
  end, it looked through every cohort for every region's peak. Now it counts how many parts have each value.
- **Reviews.** Every depot that came back caused some 300 national relative allowances to be reviewed, over 800 cohorts
  each. The test for a review was whether a grant differed from its target, and a relative allowance has no target.
- **Parking** a depot took 12 ms, and takes under 5. With a machine of depots lost, each of 800 hubs parks one every
  10 s. That alone would have filled the thread, and both earlier runs lost a machine. We did not repeat that fault.
- **Routine reports are proposed at most every 25 ms.** Snapshots are counted in log entries, so with an entry for each
  report they could come every ten seconds.
- **A query edit revises layouts,** and does not compile them again.

## Growth

![Growth](../benchmarks/scale/growth.svg)

These are [runs of real processes on many machines](runs/twenty-times.md), all at d11dc83, on the same kind of machine
and in the same scenario. The two smaller runs had `--seconds 170`, and so only three hub losses each.

| Times Coldway | Queries | Root cores | Root MB | Steady ingress | Lag p99 | Recovery | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 300 | 0.10 | 209 | 3.6 kB/s | 2.09 s | 0.32 to 0.48 s | 0 |
| 5 | 1,000 | 0.38 | 1,335 | 20.5 kB/s | 2.11 s | 0.47 to 0.48 s | 0 |
| 20 | 1,000 | 1.58 | 5,453 | 80.2 kB/s | 2.19 s | 0.54 to **1.13 s** | 0 |

From 5 to 20, processor, memory and ingress all grow in proportion to the fleet.

## Where a recovery goes

With priority over the machine's other work, `scale --hubs 800 --queries 1000 --stagger 60 --screen warm_units` does run
in real time. We logged each step at the root through eight hub losses (`--seed 43`, a little after b5caf67), which took
0.43 to 0.78 s.

| Step | ms |
|---|---|
| The crash, until the next hub looks up all 38 depots | 30 to 45 |
| Their configurations, 33 KB, are encoded | 75 to 145 |
| The hub decodes them, welcomes the depots and hears their openings. The harness does all this on one thread | 115 to 300 |
| The adoption, its sync and the first report | 40 to 150 |
| The next frame of the stream. They are 200 ms apart, and one of 30,000 sources takes up to 70 ms to make | 50 to 220 |

We had guessed that the slow recoveries were of a dead hub's depots arriving in two groups. **That guess was wrong,** at
least here, since every hub's depots moved together. Most of the time grows with the number of *queries*, of which this
fleet has 1,000 to Coldway's 300, and not with the number of hubs. What does grow with hubs is the time for which
commands wait: most ticks took 60 to 110 ms, and one in every 6.5 s took about 180.

| Tried | What it showed | Kept |
|---|---|---|
| Configurations in pieces, so that the two ends overlap | It was built already, but happened in two losses of eight. A refund ahead of them, or any other job, turned it off | Yes, without those conditions |
| A snapshot copied the totals and peaks, which it does not save | Without them the copy takes 12 to 63 ms. The slow tick stayed: it comes half a second later, when a review touches every cohort and each copies its shared accounts | Yes |
| Trimming the heap every 5 s | It took 17 to 123 ms at this size | Now less often when it is slow |
| A fifth of the effort for reviews in a large fleet | 76 slow ticks in 80 s against 98, but the machine's load went from 53 to 135 between the runs | No: not shown to help |

Four runs on the shared machine had worst recoveries of 6.1, 1.5, 0.8 and 1.5 s, the last of them with the last three
changes. That is mostly a measure of the other work. In the first the root had no priority over the harness's 400
threads, and lag p99 was 3.6 s; in the others it was 2.3.

## Wrong guesses

- **Counting maxima gave wrong answers for twenty minutes.** After a query edit, a depot's part was added to a maximum a
  second time. That had been harmless, but a count never forgot it, so the maximum never fell. The simulation passed
  2,000 seeds, because none of its fleets was wide enough to use the new code. A 40-hub run and [a
  review](runs/review.md#one-wrong-answer) found it, and small fleets now take that path too (9fdb5ff). If only large
  fleets take a fast path, then no test takes it.
- We expected the replay of the old code to show a full thread. It showed 46%. So B-trees alone did not explain the old
  runs; slower machines, snapshots and parking are the likely rest, and we did not separate them.
- We blamed slow ticks on the routine sweep, and capped it. Ticks hardly changed. Printing what was waiting showed that
  it was the reviews of relative allowances.

## What remained poor

- **Recovery.** Seven of eleven losses were within 1.5 times Coldway's worst, and the median is 1.46 times its median.
  Three took about a second. We guessed at depots arriving in two groups, but [saw none](#where-a-recovery-goes) with
  simulated hubs.
- **A query edit still stalls a large root.** With `scale --hubs 200 --queries 1000 --add-query` it was answered after
  1.6 s (3.1 s before), ended the stream, and every depot was covered again after 5.1 s. Each layout that it touches is
  still copied and hashed whole, under the lock. It was not tried at twenty times.
- The watcher followed 16 queries. A screen of all 1,000 was not tried at this size, nor was the loss of a root.
