# The benchmarks of release 0.1.0

This is what BENCHMARKS.md said at 523ac1b, before [the budget and moves were replaced](../../README.md#replaced). Its targets and commands are
those of that time. [BENCHMARKS.md](../../../BENCHMARKS.md) has the current figures.

At Coldway's size on one machine, recovery from a hub's crash took 0.4 s at most, and from any one failure that we timed at most 2.6 s. A calm network
sent 0.41% of raw volume for answers 2.2 s old. [Two hours of unceasing faults](#two-hours-with-faults) broke no promise, and nor did
[two half-hours](../promises.md#the-check-at-d81c153-both-passed) after the last fix.

**The misses.** [Four simulated runs](#in-simulation) still fail. With power cuts, the last half-hour's bytes were sampled too seldom for a strict bound.
That run was meant to step clocks too, but [the steps never reached the daemons](../promises.md#clock-steps-and-power-cuts-on-real-processes), so it shows nothing about clocks.
At earlier commits, and not run again: on cellular links a depot's uplink and `thrash`'s worst minute are over their targets; 200 screens that refuse gzip
take too much of the root's time; and at twenty times Coldway the root keeps up with answers 2.2 s old, but **recovery from a hub's loss misses its target**,
at up to 1.13 s. No run below showed a wrong value.

## Every target

Coldway is 60,000 sensors, 1,500 depots, 40 hubs and 300 queries, each node a real process. A target is the most
allowed. Several figures in a cell are separate runs; a single figure for many runs is the worst of them. Share and uplink are
IP bytes counted by the kernel, start-up included. [The lab's guide](../../../docs/lab.md) defines the scenarios and the figures.

| Run | Figure | Target | Measured | |
|---|---|---|---|---|
| **Coldway, one machine** (095f1ff, unless said) | | | | |
| `calm` | Mean share | 0.5% | 0.409, 0.411, 0.396% | met |
| `calm` | A depot's uplink | 120 B/s | 119.6, 119.3, 118.6 B/s | met, barely |
| `calm` | Lag p99 | 3 s | 2.18, 2.16, 2.18 s | met |
| `storm` | Recovery | 8 s | 0.42, 0.74, 0.61 s | met |
| `storm` | Catch-up, costliest depot | 20 KB | 4.1, 4.5, 3.1 KB | met |
| `storm` | Lag p99 elsewhere | 3 s | 2.17, 2.18, 2.17 s | met |
| `reparent` | Recovery | 6 s | 0.33, 0.27, 0.24 s | met |
| `blackhole` | Recovery | 12 s | 0.88, 2.58, 2.50 s | met |
| `failover` | Recovery | 8 s | 1.18, 1.25, 1.36 s | met |
| `thrash` | Share, worst 60 s | 0.8% | 0.754, 0.770, 0.737% | met |
| `thrash` | Rebalancing, of report bytes | 5% | 1.4, 1.5, 1.2% | met |
| `thrash` | Lag p99 | 3 s | 2.19, 2.18, 2.18 s | met |
| `flood` | Share, worst 60 s | 2% | 1.56, 1.57, 1.57% | met |
| `flood` | Oldest coverage | 30 s | 18.2, 18.3, 17.7 s | met |
| those 21 runs | Violations | 0 | 0, in 5.9 million rows | met |
| | Share, worst 60 s | 2% | 1.57% | met |
| | Depot: memory; of a core | 20 MB; 1% | 15.2 MB; 0.51% | met |
| | Hub: memory; of a core | 100 MB; 5% | 30 MB; 2.3% | met |
| | Root: memory; of a core | 500 MB; 50% | 196 MB; 23% | met |
| 200 screens, one unread (489d221) | Lag p99; root, memory | 3 s; 500 MB | 2.42 s; 303 MB | met |
| | Root, of a core | 50% | 103% | **missed** |
| 200 screens that accept gzip, as browsers do (489d221) | Lag p99; root, memory | 3 s; 500 MB | 2.20 s; 230 MB | met |
| | Root, of a core | 50% | 46% | met |
| [`chaos`, 30 minutes](../promises.md#the-check-at-d81c153-both-passed): `harsh`, `--cellular` (d81c153) | Violations | 0 | 0; 0 | met |
| | Share, worst 60 s | 2% | 1.40% (with gaps of up to 30 s between samples); 1.29% | met, but not strictly shown for `harsh` |
| | Oldest coverage | 120 s | 5.5, 7.2 s | met |
| | Root, memory | 500 MB | 269, 302 MB | met |
| | Hub, memory | 100 MB | 70, 86 MB | met |
| | Depot, memory | 20 MB | 15.3, 15.4 MB | met |
| [`chaos`, two hours](#two-hours-with-faults) (9f020d5) | Violations | 0 | 0, in 581,000 rows | met |
| | Share, worst 60 s | 2% | 1.30% at most | met |
| | Oldest coverage | 120 s | 7.1 s | met |
| | Of a core: depot; hub; root | 1%; 5%; 50% | 0.21%; 4.8%; 27% | met, barely for a hub |
| | Memory: depot; hub; root | 20; 100; 500 MB | 15.9; 93; 307 MB | met |
| | Memory stays flat | | first half-hour to last, each role's mean rose 0 to 2% | met |
| **Coldway, [50 machines](../many-machines.md)**, 150 ms and 1% loss (single runs at 489d221, unless said) | | | | |
| `reparent`; `blackhole` | Recovery | 6 s; 12 s | 2.4 s; 3.5 s | met |
| `failover`, leader paused | Recovery | 8 s | 3.6 s | met |
| those three and `thrash` | Violations; lag p99 | 0; 3 s | 0; 2.6 s | met |
| `thrash` | Share, worst 60 s | 0.8% | 0.91% | **missed** |
| `thrash`, 210 s with the start | A depot's uplink | 120 B/s when calm | 138 B/s | **missed** |
| `chaos`, 5 minutes, on the seed that had failed (a3ee375) | Violations | 0 | 0; it was 38 | met |
| | Share, worst 60 s; root, memory | 2%; 500 MB | 1.50%; 245 MB | met |
| `storm`, a real 20 minutes (a3ee375) | Recovery; catch-up | 8 s; 20 KB | 2.3 s (it was 1.8); 5.9 KB | met |
| | Violations; lag p99 | 0; 3 s | 0; 2.5 s | met |
| | A depot's uplink | 120 B/s when calm | 123 B/s | **missed** |
| `failover`, leader killed (before c4c4cdc) | Recovery | 8 s | 4.3 s | met |
| `calm --seconds 150`, with restarts (8e56a4a) | Mean share; uplink | 0.5%; 120 B/s | 0.69%; 123 B/s | **missed** |
| Power loss, clock steps, full disks (a3ee375) | Violations; recovery | 0; 8 s | 0; 3.7 s | met |
| | A depot's uplink | 120 B/s when calm | 203 B/s, with 9 s of no root | **missed** |
| **Twenty times Coldway, [25 machines](../../twenty-times.md)** (d11dc83; one ten-minute run, depots on tmpfs) | | | | |
| `reparent`, 1,000 queries | Share: mean; worst 60 s | 1% | 0.51%; 0.79% | met |
| | Lag p99 | 3 s | 2.19 s | met |
| | Recovery, 11 hub losses | 0.72 s (1.5 times Coldway's worst) | median 0.68 s, worst 1.13 s; four over | **missed** |
| | Violations | 0 | 0, in every depot's count and 225,277 rows of 16 random queries | met |
| the run before it, with 3 machines of hubs and not 6 | Violations | 0 | 47, of progress, as the load began and ended | **missed** |
| | Share, worst 60 s; lag p99 | 1%; 3 s | 0.996% (1.003% with the gaps between samples); 2.27 s | share on its target; lag met |
| | Recovery | 0.72 s | median 0.79 s, worst 1.28 s | **missed** |

- **After 095f1ff** the product changed in one way: a restarted root may wait 3 s longer before it answers. One more run each at cdfa194 recovered in 1.17 s
  (`failover --seconds 52 --seed 1721`) and 0.40 s (`reparent --seconds 50 --seed 1701`), with no violation. Those two are not in `final.json`.
- **Uplink** has under 1% to spare. It is 109 B/s once started, and starting adds the rest, so a machine that starts the fleet
  slowly can miss. Hubs answer every beat, [to be missed sooner](../../replaced/silent-hubs.md): we put recovery before bytes.
- **`thrash`** is 0.38 to 0.40% after start-up. Its worst minute is its first, which is 0.68 to 0.70% even when calm.
  [What a start costs](../../first-minute.md).
- **200 screens**, each streaming every row, stay fresh, but take most of a core unless they accept gzip.
  That time is the kernel's, on a loopback with no offload; with offload it was 23%. [The figures](../../serving-answers.md#what-200-screens-cost-at-coldways-size).
- **`flood`** names a throttled hub in 92% of answers, as it should. The other 18 runs name none.
- **`chaos`** had a lag p99 of 2.6 s (`harsh`) and 3.0 s (`--cellular`). Recovery took 0.3 s and 1.0 s at the median, and 8.5 s and 6.5 s at worst.
  `throttled` waived promise 6 for 1.4% and 0.9% of depots' time, and none was stale under that excuse. Of fifteen earlier 30-minute runs, six
  [failed](../promises.md#thirty-minutes-at-coldway-size-failed), one with wrong values. [`chaos.json`](chaos.json) has the latest figures, and [the journal](../chaos.json) the earlier ones.
- **An overloaded machine breaks promise 6.** Five runs of [a barrage of hub losses](../../replaced/margin-of-a-move.md) on `--cellular` did, and one of
  [`thrash`](../../first-minute.md) had 3,442 violations, of kinds that were not kept. [Two of `chaos`](../../cold-links.md#on-a-real-network) had 992 and 335,
  all of promise 6. All shared their cores with much other work.

## Two hours with faults

One run of `chaos` at 40 hubs, at 9f020d5, with the seed that had failed before. Two small fixes to restarted roots came after it.
It had 10 cores of a busy machine, with its data on tmpfs, and carried out 8,390 faults under 433 million
readings ([summary](two-hours/summary.json)). **It broke no promise and met every target**, the first of five such runs to do so.
We had stopped a start of it at b3d690c after 12 minutes, unjudged, to take in a fix.

![Memory and processor time of each role over two hours](two-hours/usage.svg)

| Minutes | 0 to 30 | 30 to 60 | 60 to 90 | 90 to 120 |
|---|---|---|---|---|
| Depot, MB: mean; peak | 13.7; 15.1 | 13.8; 15.4 | 14.0; 15.9 | 14.0; 15.9 |
| Hub, MB: mean; peak | 25.1; 73.4 | 25.6; 84.1 | 26.7; 91.7 | 25.5; 73.2 |
| Root, MB: mean; peak | 175.7; 291.0 | 175.8; 305.9 | 183.9; 307.0 | 176.5; 301.1 |
| Depot, mean % of a core | 0.11 | 0.12 | 0.14 | 0.14 |
| Hub, mean % of a core | 1.43 | 1.59 | 1.95 | 1.82 |
| Root, mean % of a core | 25.88 | 26.23 | 27.67 | 28.23 |

- **Recovery** took 0.3 s at the median, 4.4 s at p99 and 13 s at worst. Lag p99 was 3.1 s, and the oldest coverage 7.1 s.
- **`throttled`** waived 1.4% of promise 6, and no depot was stale under that excuse.
- **Rows were held for longer:** 3,261 row-seconds in all, against 887 in the run before, and one was 36 s behind a source. We have not traced that.
- **The traffic limit held.** The worst minute was 1.29%. No two samples were more than 2.4 s apart.
- **A hub's peak is its guests.** In an earlier run, one reached 91 MB while serving 240 depots, where the mean hub has 38. Many more would take it past 100.
- The lab's figure for processor time is the busiest node's mean over the run. For 10 s at a time, nodes go well over their targets.

```sh
benchmarks/soak target/release /dev/shm/soak chaos --hubs 40 --seconds 7200 --seed 417709
cp /dev/shm/soak/usage.csv benchmarks/two-hours/ && benchmarks/two-hours/plot
```

**The four such runs before it failed.** [The journal](../two-hours.md) has their figures and causes.

## In simulation

`tiertrack-lab sim --first 14000000 --seeds 100000` at 9f020d5 and `--first 15000000 --seeds 30000` at cdfa194, on seeds never used before, had no violation.
At most 120 and 69 of their seeds meet a [known limit](../../../docs/api.md#known-limits), which is excused. **But seeds from earlier sweeps are not fixed:** 12037509 and 9079619 hold a row for good,
and [13061945](../stale-seeds.md#four-more-seeds) and 9013533 leave a depot stale. None has a wrong value.
`crates/sim/planted/run` caught all 14 planted bugs at 095f1ff. [The seeds, and earlier runs](../simulation.md).

## Against the baseline

[The baseline](../baseline.md) is the first version that did the main job. For the first four rows the two ran in turn, three times each,
with the same seeds and the same lab.

![Each run of the baseline and of the final version, against its target](against-baseline.svg)

| | Baseline, a952973 | Final, 095f1ff | |
|---|---|---|---|
| `storm`: recovery, s | 0.66, 0.58, 0.45 | 0.42, 0.74, 0.61 | no better: **worse** in two of three |
| `reparent`: recovery, s | 0.33, 0.65, 0.27 | 0.33, 0.27, 0.24 | a little better |
| `blackhole`: recovery, s | 4.68, 5.16, 4.94 | 0.88, 2.58, 2.50 | better |
| `storm`: catch-up, KB | 5.9, 7.2, 5.7 | 4.1, 4.5, 3.1 | better |
| **The baseline's runs below were made earlier**, on other seeds | | | |
| `thrash`: worst 60 s, % | 0.914, 0.916, 0.899 | 0.754, 0.770, 0.737 | better; the baseline misses |
| `thrash`: rebalancing, % | 5.9, 5.8, 5.7 | 1.4, 1.5, 1.2 | better |
| `failover`: recovery, s | 2.03, 2.12, 2.01 | 1.18, 1.25, 1.36 | better |
| `failover`: violations | 2,970, 2,970, 2,970 | 0, 0, 0 | better |
| `failover`: worst 60 s, % | 1.02, 1.08, 1.07 | 0.93, 0.95, 0.92 | better |
| `flood`: worst 60 s, % | 1.71, 1.72, 1.73 | 1.56, 1.57, 1.57 | better |
| `flood`: oldest coverage, s | 16.3, 15.6, 16.1 | 18.2, 18.3, 17.7 | **worse** |
| `flood`: median lag, s | 4.1, 4.1, 4.1 | 4.9, 4.9, 4.8 | **worse** |
| `calm`: mean share, % | 0.461, 0.446, 0.451 | 0.409, 0.411, 0.396 | better |
| `calm`: uplink, B/s | 122.5, 122.2, 121.6 | 119.6, 119.3, 118.6 | better; the baseline misses |
| `calm`: uplink once started, B/s | 106.0, 106.0, 105.7 | 108.7, 108.7, 108.1 | **worse** |
| `calm`: lag p99, s | 2.17, 2.18, 2.18 | 2.18, 2.16, 2.18 | the same |
| `calm`: depot, MB | 17.3, 17.5, 17.0 | 14.1, 14.0, 14.0 | better |
| `calm`: hub, MB | 30, 29, 29 | 24, 24, 24 | better |
| `calm`: root, MB | 331, 335, 326 | 181, 185, 179 | better |
| `calm`: depot, % of a core | 0.13, 0.13, 0.12 | 0.16, 0.17, 0.18 | **worse**; see below |
| `calm`: hub, % of a core | 0.73, 0.74, 0.71 | 0.79, 0.79, 0.80 | **worse**; see below |
| `calm`: root, % of a core | 11.8, 13.1, 12.3 | 15.1, 15.0, 15.8 | **worse**; see below |

**Processor times vary with the machine's other load.** Those of `calm` were 0.12, 0.6 and 11% at cdfb673. But the baseline's root also took 9 to 45% more in
these runs of `reparent` than in the three before, and in turn with it the final version took 5 to 14% less twice, and 12% more once.

**Storms used to have an outlier**, of up to 1.9 s, about once in three sets. In the one with logs, the slowest depot was the first back: its cursor was probably
rounded back to before the cut's end, so that only the next beat counted. A first report is no longer rounded. Three runs cannot show that the outlier is gone.

## Other comparisons

- **[Prometheus federation](../../prometheus.md#at-coldways-size)**, at Coldway's size (327f930; single runs on a busy
  machine, start-up left out). We send 0.35% of raw volume for answers 2.0 s old (p99). Prometheus, tuned, sends 6.0% for 5.4 s
  (3.9 s on 3 hubs, so load probably added to that), and at 0.32% its answers are 41 s old. While a hub is dead it loses 86 rows
  and 2.8% of a national total, and we lose none. After that or a storm our windows are exact, and 1 to 4% of its are out of bounds.
  At 6.0% it has fewer rows out of bounds of the present truth than we do: 1.2% against 1.6%.
  [Plot, of 3 hubs](../../../benchmarks/prometheus/plot.svg).
- **[Ways to divide a bound](../../fewer-bytes.md)**, on 8 hubs in virtual time. The steady share is 0.30% with an even split
  and 0.28% with the adaptive one. With uneven hubs and volatile sensors, the adaptive split takes a quarter off a hub's report, all of it through
  [ceilings](../../ceilings.md). [Earlier](../../dividing-allowances.md), sending every exact change cost 0.84%.
- **[Capacity](../../fewer-bytes.md#capacity)**, likewise. About 1,950 queries of the hard kind keep lag p99 within 3 s.
  [Plot](../../../benchmarks/capacity/share.svg).
- **[The root's growth](../../twenty-times.md#growth)**, with real processes. At 1, 5 and 20 times Coldway it takes 0.10,
  0.38 and 1.58 cores and 0.2, 1.3 and 5.5 GB, for 3.6, 21 and 80 kB/s of ingress. The larger two have 1,000 queries.
  With [simulated hubs](../../twenty-times.md#where-a-recovery-goes) and later code, on a shared machine, eight hub losses at twenty times took 0.43 to 0.78 s in the best of four runs, and up to 6.1 s in the worst.
  Lag leaves out a run's first 30 s; at twenty times, coverage was up to 6 s old for ten of them. Two runs at an
  [earlier commit](../many-machines.md#twenty-times-coldway) had a lag p99 of 33 s. [Plot](../../../benchmarks/scale/growth.svg).

## How the one-machine figures were made

The machine was virtual, with 32 AMD EPYC cores and 125 GB. These runs had 22 cores, and the two-hour run had the rest. The seeds had not
been used before. Every run is in [`final.json`](final.json);
none was left out. Mind these limits:

- **Three networks ran side by side**, each in its own network namespace. `calm` had its data on disk, as did the baseline's earlier `thrash`. The others had it on tmpfs,
  so their times leave out the cost of syncing.
- **Five were too many.** In one trial of five at 5b96b75, four had their feeding held up. Three of those, one of them the baseline,
  broke promise 6 at the same moment, with 148 to 629 violations. No value was wrong.
- **Only `calm` ran for the full five minutes.** The others had 75 to 125 s of load, so `flood` barely passes its first minute.
  Each recovery run has one fault, and so three runs meet only three phases of the beat. A storm's 20 minutes of readings
  were fed during a cut of 45 s.
- **Links had no delay or loss.** The runs on 50 machines show what those add.
- **The screens were not run again.** Each kind ran once, at 489d221, as `calm --screens 200 --seconds 45`, with and without `--gzip`.

To repeat them you need Linux with `jq`, `nftables` and `iproute2`. One run takes 4 to 5 cores on average; the loop needs 32, for 36 minutes.

```sh
cargo build --release
target/release/tiertrack-lab bench calm --hubs 40 --seed 1701

git worktree add ../baseline a952973
(cd ../baseline && cargo build --release -p tiertrack)
cp target/release/tiertrack-lab ../baseline/target/release/
for s in 1701 1711 1721; do
    for bin in ../baseline/target/release target/release; do
        benchmarks/run $bin $s calm \
            "storm --storm-seconds 45 --seconds 95 --seed $s; thrash --seconds 45 --seed $s; flood --seconds 65 --seed $s" \
            "reparent --seconds 50 --seed $s; blackhole --seconds 52 --seed $s; failover --seconds 52 --seed $s"
    done
done
```

`plot`, in this folder, draws the figure above from `final.json`.
