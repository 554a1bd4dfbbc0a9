# On many machines

Every earlier figure came from loopback, where nothing is delayed, lost or started a second late. And twenty times
Coldway had never run at all. So we ran both sizes on many machines.

No run with sound records showed a value out of bound, or a count that was wrong for its coverage. At Coldway's size, on
cellular links, the storm and single failures met their recovery targets, and the last three runs broke no promise.
Earlier runs of `chaos` did, and so did [a longer one on one
machine](promises.md#the-last-check-one-passed-and-one-failed). **Twenty times Coldway was a miss.** It ran, and its
share was 0.56%, but the root could not keep up [until later](../twenty-times.md). Every checked run is in
[`many-machines.json`](many-machines.json), and each is a single run.

The machines were virtual, on AMD EPYC hosts with 4 GB a core, joined by tunnels with 1,500-byte packets. The tunnels
use the machines' own cores, and processors differ by up to a factor of two. Nine machines were lost without warning.

## Coldway on 50 machines

There were three roots (2 cores each), ten machines of four hubs, 36 of about 42 depots (1 core each), and a watcher.
Depots' links had a round trip of 135 to 165 ms and lost 1% each way. Hubs were 20 ms from the roots. To do the same,
follow [the lab's guide](../../docs/lab.md#many-machines) with `--seed 7`, and put this on each end of a depot's link:

```bash
tc qdisc add dev eth0 root netem delay 75ms 8ms loss 1%
```

Times are in seconds. Share is the mean and the worst 60 s, in percent; it and uplink include the start. Misses are
bold.

| Run | Commit | Violations | Recovery | Lag p50, p99, worst | Share | Uplink, B/s |
|---|---|---|---|---|---|---|
| `storm --storm-seconds 1200` | 54cde13 | 0 | 1.8 | 1.4, 2.6, 4.6 | 0.38, 1.08 | 144 |
| `reparent --seconds 180` | 54cde13 | 0 | 2.5 | 1.3, 2.5, 4.5 | 0.67, 1.21 | 143 |
| `blackhole --seconds 140` | 54cde13 | 0 | 4.2 | 1.4, 2.6, 5.8 | 0.68, 1.10 | 149 |
| `failover --seconds 180` | 54cde13 | **190** | **12.4** | 1.4, 5.6, 20.3 | 0.89, 1.40 | 140 |
| the same, after fixes | A | 0 | 4.3 | 1.4, 2.6, 5.3 | 0.75, 0.98 | 115 |
| `failover --variant paused --seconds 140` | 8e56a4a | 0 | **12.4** | 1.4, 8.2, 20.1 | 0.97, 1.41 | 134 |
| `thrash --seconds 180` | 54cde13 | 0 | | 1.4, **6.6**, 20.4 | 0.79, **1.45** | 148 |
| the same, after fixes† | A | 0 | | 1.4, 2.5, 4.6 | 0.59, **0.91** | 116 |
| `calm --seconds 540`, with faults from outside | 54cde13 | **1** | 6.4 | 1.4, 2.6, 10.4 | not whole | **145** |
| `calm --seconds 150`, restarts with wrong clocks | 8e56a4a | 0 | | 1.3, 2.6, 10.5 | **0.69**, 1.19 | **123** |
| `chaos --seconds 300` | A | **576** | 128.6 | 1.7, 57.3, 98.0 | 1.24, 1.50 | 162 |
| the same, after fixes† | c4c4cdc | **237** | 128.0 | 1.6, 30.6, 97.5 | 1.22, 1.38 | 159 |
| `reparent --seconds 140`, no delay or loss† | c4c4cdc | 165‡ | 0.55 | 1.1, 2.1, 2.8 | 0.58, 0.86 | 119 |

A is 3bc80f7 with 19c51df and df9cb84. † One or two machines' records were lost; see `depots_checked`. ‡ Of the kind
`progress`, at the close: windows that cannot settle while 42 depots are gone.

- **The storm** cut three regions for a real 20 minutes. The costliest catch-up took 16.8 KB.
- **Starting was the surprise.** Machines start up to a second apart. A region whose hub was late went next door and
  came back in several waves, which throttled up to 13 hubs for a minute. That minute is behind the early `thrash` and
  `failover` misses: only the leader lost at 38 s took 12 s. The 190 violations were depots stale at that moment with no
  hub named as throttled. New depots now wait 5 s for home. The paused leader was not run again.
- **Faults from outside**, given to `check --faults`: power loss, with unsynced writes dropped, on 42 depots three
  times, on each root in turn and on all three at once (the 6.4 s); a 30 s pause of 42 depots (`kill -STOP`); steps of
  an hour each way (`date -s`) on 42 depots and on the leader; full disks (`fallocate`); and one-way cuts from hubs to
  depots, roots to hubs and depots to hubs, each fixed within 2.6 s. The one violation is that **a root exits when its
  disk is full**. The others took over in 2.6 s, and it [now waits for room](../full-disk.md). Power loss also took the
  roots' byte counts.
- **A running node ignores a clock step.** A depot that *restarts* an hour fast stays counted and fresh, but its log
  time is then an hour ahead, and slews back by only 5%. We did not restart a root with a wrong clock.
- **`chaos` is too much for the budget on these links.** With a hub failing every 7 s, some hub was throttled in 90% of
  answers, and a root reached 932 MB (531 in the second run). All violations but one in each run were of promise 6:
  depots stale, for up to 20 s in the examples read, with no throttled hub to excuse it. The other was a depot shown
  stale with coverage 0.2 or 0.3 s old. Both are open. In both runs one depot took 128 s to come back from an old copy.

### Again, with the pool

We used the same machines and links, after [the pool](../replaced/pool.md) and [quicker doubt of silent
hubs](../replaced/silent-hubs.md). No machine was lost.

| Run | Commit | Violations | Recovery | Lag p50, p99, worst | Share | Uplink, B/s |
|---|---|---|---|---|---|---|
| `reparent --seconds 180` | 489d221 | 0 | 2.4 | 1.3, 2.5, 4.3 | 0.56, 0.87 | 139 |
| `blackhole --seconds 140` | 489d221 | 0 | 3.5 | 1.4, 2.6, 5.0 | 0.59, 0.84 | 149 |
| `failover --variant paused --seconds 140` | 489d221 | 0 | 3.6 | 1.4, 2.6, 4.8 | 0.82, 0.99 | 147 |
| `thrash --seconds 180` | 489d221 | 0 | | 1.3, 2.5, 4.5 | 0.59, **0.91** | 138 |
| `chaos --seconds 300` | 489d221 | 0 | 16.6 | 1.8, 12.2, 17.5 | 1.13, 1.32 | 182 |
| the same with `--seed 8` | 7d67317 | **38** | 34.0 | 1.8, 11.7, 20.4 | 1.11, 1.32 | 242 |

**The 38** are all of promise 6, and began in three separate seconds. In the example kept of each, the depot was stale
for 0.2, 0.2 and 3.4 s under a hub that was not named as throttled. At 32 s, a hub had been cut one way half a second
after a root was. At 84 and 85 s, a root had been cut one way 5 s before. The nodes' logs were not kept, so this is not
traced. Our guess is that a failover on these links can take longer than the 6.8 s at which depots turn stale. That run
is the only one at 7d67317, but nothing in that commit touches staleness.

### A third time

That guess was wrong: see [recovery.md](../replaced/recovery.md). These are at a3ee375, on the same machines and links.
No machine was lost.

| Run | Violations | Recovery | Lag p50, p99, worst | Share | Uplink, B/s |
|---|---|---|---|---|---|
| `chaos --seconds 300 --seed 8` | 0 | 23.4, after all roots were killed | 1.4, 6.1, 12.4 | 1.25, 1.50 | 219 |
| `storm --storm-seconds 1200 --seed 10` | 0 | 2.3 | 1.3, 2.5, 4.6 | 0.36, 0.85 | 123 |
| `calm --seconds 240 --seed 9`, with faults from outside | 0 | 3.7 | 1.3, 2.5, 4.5 | not whole | **203** |

- **Seed 8 is the one that the fixes were tried on**, so its pass says less than a new seed's would. `throttled` waived
  promise 6 for 6% of the depots' time, where it had waived 69%. Each of its 13 crashes of a hub took 1.3 to 2.5 s to
  recover from.
- **The faults from outside** were power loss on 42 depots twice, on two roots in turn and on all three at once (the
  3.7 s); 20 s of a full disk on a root and on 42 depots; and steps of an hour on 42 depots and on a root. We did not
  confirm that any depot's write met the full disk. A first start of this run was stopped before any fault, since its
  nodes had had no time to get ready.
- **That run's uplink** is, we take it, the price of 9 s with no root, in which every depot asks one hub after another.

## Twenty times Coldway

We ran `generate --hubs 800 --queries 1000`, and then `reparent --seconds 570 --seed 7` with
`watch --sample-queries 16`. That is 30,803 processes on 28 machines of 8 cores: three roots, five of 160 hubs and
twenty of 1,500 depots, with no added delay. A depots' machine used 5 GB and under half of its cores, so about half as
many would have done. Roots started 95 s before the load, and the rest 60 s before.

| Try | Change | Outcome |
|---|---|---|
| 1 | d8c7549 | Collapsed when the readings began: nearly all depots stale from 33 s on |
| 2 | Decode reports in parallel | Collapsed: 608 hubs throttled and 18,751 depots stale at 60 s |
| 3 | Batches bounded in bytes; a busy root asks hubs for patience; no national reviews at an adoption | Nearly recovered at 70 s, then collapsed again |
| 4 | Tick while reports are waiting; batches bounded in adoptions; a cheaper codec | No collapse, but falls behind: see below |
| 5 | c4c4cdc, since try 4 lost a machine | The same, and worse; it lost a machine too |

**The collapses came from a missed tick.** Heartbeats go out on ticks, and the leader's loop took a tick only when no
bytes were waiting. So a backlog silenced it. Hubs gave up on it and sent their depots away, and each move cost a sync,
configurations and a review, which fed the backlog. With the tick, the 800 first reports are worked off in about 30 s,
and no hub gave up on the root in either ten-minute run.

| | Target | Try 4 | Try 5 |
|---|---|---|---|
| Share, mean and worst 60 s | 1% | 0.55%, **1.15%** (the start) | 0.56%, **1.20%** (the start) |
| Lag p50, p99, worst | p99 3 s | 2.0, **32.9**, 59.1 s | 9.2, **34.3**, 98.1 s |
| Recovery from 11 hub losses | 0.82 s (1.5 times 0.55) | 0.6 to **19.8 s** | **1.0 to 274.6 s** |
| Leading root | | 1.9 cores, 8.4 GB | 2.0 cores, 7.0 GB |
| Largest hub and depot | | 51 and 19 MB | 59 and 19 MB |
| Rows checked against SQLite, and wrong | | 222,012 and 0 | 218,747 and 0 |
| Violations of promise 6, and stale too soon | 0 | **378,292** and **5,606** | **1,023,822** and 0 |
| Depots with every reading covered at the close | all | **none** | **none** |

The rows are all those of 16 queries drawn by the seed, in 68 and 67 snapshots. Each run lost a machine of 1,500 depots:
try 4 in its last two minutes, and try 5 in its first three. For the other 28,500, every count ever shown was right for
its coverage. But coverage was some 20 s behind when the lab stopped waiting, so **promise 1 was not shown** at this
size.

In try 4's first two minutes coverage was 1 to 2 s old, except for about ten seconds after each minute, when 33 queries'
windows close and it reached 6 s. Later, clearing that backlog took longer and longer. Try 5 was never current again
after about 340 s. One thread applies every report, with one batch in flight, and after a minute's end the leader
committed only about four batches of at most 128 commands a second, against 400 reports arriving. A follower fell behind
too. We did not establish why it worsens: the lost machines, and hosts of uneven speed, may both have a part. What to
try next is a second batch in flight, and cheaper maps in `State::apply`, where B-tree searches were about two fifths of
the time.

## Wrong guesses and lost runs

- We read `top -H` as saying that the gate's thread was full, and parallelised decoding first. That line was the whole
  process, capped at 99.9; the thread was a fifth to a third busy. We kept the change because a later profile put
  decoding at 28% of the leader's time against 40% for applying, but never measured it alone.
- We called try 4 stable after watching its first two minutes. The whole record said otherwise.
- In the collapse, reviews were two thirds of the time spent applying. They made it worse, but did not cause it.
- Our first `chaos` run showed 10,113 violations and a country gone stale. The lab was at fault: hubs make no data
  folder, so `host` exited at a hub's wipe and took four hubs with it. That run is void.
- Seven more runs were spoiled by lost machines and not checked: `chaos`, `thrash`, `failover`,
  `blackhole --variant from-roots`, and three of `reparent`. That is why `check --allow-lost` exists.
