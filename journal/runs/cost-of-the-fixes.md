# What the fixes cost

We compared 1501fcd, from before the bug fixes that followed release 0.2.0, with ae6516c, which has most of them. Neither had a violation in any run.
The fixes cost 2 to 9% more memory in each role: about 1 MB for a depot, 1 to 2 MB for a hub and 3 to 16 MB for the root. Share rose by 1 to 2% of itself,
which is under 0.02 points. The medians of lag, uplink and recovery are within or close to their earlier ranges, but recovery varies so much that three runs could hide a small loss.

Fixes that came after ae6516c were not measured. Nor were three roots, restores, lost or copied depots' disks, wrong clocks or long backlogs, where much of the new code runs.

## How it was run

The two commits took turns on one virtual machine with 32 AMD EPYC cores that ran nothing else, three times each, with seeds 601, 602 and 603. Each was a release
build, run by its own lab. In each turn three networks of 40 hubs ran side by side, started 6 s apart, with their data in memory. No run was repeated or left out.

```sh
cargo build --release
export TMPDIR=/dev/shm
bench="target/release/tiertrack-lab bench --hubs 40 --cellular --seed 601"
taskset -c 0-9 $bench calm --seconds 120 &
sleep 6; taskset -c 10-20 $bench reparent --seconds 115 &
sleep 6; taskset -c 21-31 $bench storm --storm-seconds 40 --seconds 100 &
wait
```

## Figures

Each is the median of three runs, with their range. Share and uplink include the start of the network, which weighs heavily in runs this short; *steady* leaves out
the first minute. Memory is the peak of the largest node of that role. [The lab's guide](../../docs/lab.md#the-last-line) defines the figures.

| Run | Figure | 1501fcd | ae6516c | Change of the median |
|---|---|---|---|---|
| `calm` | Share, % | 0.503 (0.503 to 0.511) | 0.509 (0.505 to 0.513) | +1.2% |
| | Steady share, % | 0.299 (0.299 to 0.300) | 0.295 (0.294 to 0.302) | -1.6% |
| | Share in the worst minute, % | 0.782 (0.778 to 0.797) | 0.800 (0.782 to 0.809) | +2.4% |
| | Lag p99, ms | 2,569 (2,566 to 2,583) | 2,564 (2,559 to 2,581) | -0.2% |
| | Uplink, B/s | 158.6 (155.1 to 159.2) | 158.7 (158.6 to 160.3) | +0.1% |
| | Steady uplink, B/s | 110.2 (102.2 to 110.5) | 103.8 (103.1 to 108.7) | -5.8% |
| | Memory of a depot, MB | 16.5 (16.4 to 16.6) | 17.8 (17.7 to 18.1) | +8.3% |
| | Memory of a hub, MB | 31.6 (31.6 to 31.8) | 32.9 (32.8 to 33.5) | +3.9% |
| | Memory of the root, MB | 176.0 (170.2 to 177.1) | 178.9 (178.6 to 184.6) | +1.6% |
| `reparent` | Share, % | 0.532 (0.528 to 0.544) | 0.538 (0.536 to 0.539) | +1.1% |
| | Steady share, % | 0.326 (0.323 to 0.329) | 0.327 (0.326 to 0.333) | +0.4% |
| | Share in the worst minute, % | 0.792 (0.778 to 0.811) | 0.798 (0.794 to 0.807) | +0.8% |
| | Lag p99, ms | 2,563 (2,560 to 2,566) | 2,567 (2,566 to 2,573) | +0.2% |
| | Recovery, ms | 871 (727 to 1,423) | 1,014 (680 to 1,101) | +16.4% |
| | Uplink, B/s | 166.5 (162.6 to 166.5) | 167.2 (166.6 to 169.5) | +0.4% |
| | Steady uplink, B/s | 117.1 (110.3 to 118.9) | 110.9 (110.0 to 118.4) | -5.3% |
| | Memory of a depot, MB | 16.5 (16.4 to 17.0) | 17.7 (17.6 to 18.0) | +7.0% |
| | Memory of a hub, MB | 37.7 (37.5 to 38.1) | 39.9 (39.3 to 40.7) | +5.8% |
| | Memory of the root, MB | 172.5 (168.5 to 173.0) | 181.2 (179.8 to 184.3) | +5.0% |
| `storm` | Share, % | 0.539 (0.535 to 0.545) | 0.549 (0.546 to 0.559) | +1.8% |
| | Steady share, % | 0.306 (0.304 to 0.308) | 0.309 (0.307 to 0.311) | +0.9% |
| | Share in the worst minute, % | 0.778 (0.775 to 0.786) | 0.795 (0.790 to 0.818) | +2.2% |
| | Lag p99, ms | 2,571 (2,567 to 2,577) | 2,565 (2,554 to 2,592) | -0.2% |
| | Recovery, ms | 1,280 (845 to 2,643) | 916 (896 to 1,184) | -28.4% |
| | Uplink, B/s | 175.0 (170.8 to 177.5) | 176.2 (174.1 to 179.4) | +0.7% |
| | Steady uplink, B/s | 121.9 (118.2 to 124.9) | 120.7 (112.3 to 123.5) | -1.0% |
| | Catch-up, bytes | 12,508 (5,351 to 19,655) | 17,470 (5,684 to 21,431) | +39.7% |
| | Memory of a depot, MB | 19.0 (18.0 to 19.4) | 20.0 (19.5 to 20.2) | +5.6% |
| | Memory of a hub, MB | 31.8 (31.6 to 32.7) | 33.6 (33.6 to 33.8) | +5.8% |
| | Memory of the root, MB | 169.2 (168.7 to 175.6) | 184.9 (181.5 to 185.3) | +9.3% |

A whole turn, with the labs, took 2,034 s of processor time (1,942 to 2,177) before, and 2,066 s (2,022 to 2,112) after.

## Runs that failed

Nine of the eighteen runs missed a target, and so exited non-zero: five of 1501fcd and four of ae6516c.

| Commit | Run | Seed | What was missed |
|---|---|---|---|
| Both | `calm` | All three | Share of 0.5% and uplink of 120 B/s, with the start included. The steady figures are under both |
| 1501fcd | `reparent` | 602 | Recovery took 1,423 ms, against 1,200 |
| 1501fcd | `storm` | 601 | Recovery took 2,643 ms, against 2,000 |
| ae6516c | `storm` | 601 | One depot's catch-up took 21,431 bytes, against 20,000 |

Catch-up is that of the one worst depot. Seed by seed it was 12,508, 19,655 and 5,351 bytes before, and 21,431, 17,470 and 5,684 after.
These runs cannot tell whether that miss is a cost of the fixes or chance.

## The later fixes

We then compared 6689140 with ebb9fed in the same way. These builds had 16 code units and no debug information, so their memory cannot be compared with that above. Beside the
three runs went `chaos --cellular --variant harsh --hubs 10 --seconds 240`, on ten cores, with seeds 931208 to 931210. These are medians of three:

| Run | Commit | Share, % | Steady share, % | Lag p99, ms | Recovery, ms | Steady uplink, B/s | Depot, MB | Hub, MB | Root, MB |
|---|---|---|---|---|---|---|---|---|---|
| `calm` | 6689140 | 0.513 | 0.299 | 2,566 |  | 109.8 | 21.8 | 37.2 | 192 |
|  | ebb9fed | 0.512 | 0.300 | 2,560 |  | 110.1 | 22.5 | 38.4 | 196 |
| `reparent` | 6689140 | 0.536 | 0.328 | 2,568 | 922 | 116.3 | 21.9 | 43.7 | 181 |
|  | ebb9fed | 0.540 | 0.333 | 2,566 | 1,165 | 118.3 | 22.8 | 45.3 | 189 |
| `storm` | 6689140 | 0.551 | 0.311 | 2,564 | 1,322 | 122.7 | 24.1 | 38.0 | 190 |
|  | ebb9fed | 0.553 | 0.308 | 2,575 | 1,266 | 121.9 | 24.6 | 38.4 | 187 |
| `harsh` | 6689140 | 1.425 | 1.235 | 6,481 | 30,627 | 300.5 | 25.8 | 60.7 | 93 |
|  | ebb9fed | 1.592 | 1.405 | 2,563 | 30,159 | 327.0 | 26.9 | 59.6 | 95 |

Without faults the cost is up to 5% more memory. **Under harsh faults the share rose by a tenth of itself, and some hub was `throttled` for 48 to 59% of the time, against 26 to 40%.** The worst
minute was 1.84%. That [comes from tallies](#where-the-rise-came-from).

- ebb9fed had no violation in any run. 6689140 had 11 with seed 931210: 7 of clocks, and 4 of depots that were stale too soon.
- Both missed `calm`'s targets for share and uplink in every run, as before.
- ebb9fed missed `reparent`'s target with seed 601: recovery took 1,628 ms, against 922 ms before, and a hub was throttled for 4% of that run. The other seeds took 1,165 and 877 ms, against 1,091 and 770.

Fixes after ebb9fed are not in these figures. [Exact floors](../bugs/doubt-after-a-lost-disk.md) added about 2 B/s of uplink.

## Where the rise came from

It is the price of the [tallies](../bugs/readings-between-a-copys.md) of 95f29a4. We ran `harsh` with seed 931209 twice, side by side, on a build of d31c270 that logged each message to the roots and in which
tallies could be switched off. These are single runs of a development build, with no rules, on a busy machine.

| | With tallies | Without |
|---|---|---|
| Share, % | 1.618 | 1.380 |
| Steady share, % | 1.427 | 1.193 |
| Answers that name some hub as `throttled` | 52% | 32% |
| Seconds in which a depot was owed progress and its hub was named | 32% | 17% |
| The same, with too little ingress to excuse it | 0 | 0 |
| Hubs' reports, kB | 637 | 504 |
| Of that, tallies, by the ration's estimate | 224 | 0 |
| Hubs' other messages on credit, kB | 178 | 172 |

So tallies account for as much as the whole rise, and no hub was named against the contract. Borrowing and the other fixes of the budget were on in both. The run restarts 47 depots before its load begins, and more
later. Each names its next 20,000 readings, so the hubs spent about all of their ration, which is a sixth of the limit, from start to end. A network in which few depots restart does not pay that.

Not all of it was of use. The roots kept 91,319 of the readings that were named, and dropped 196,587. [That waste had two causes](../bugs/tallies-for-nothing.md). With the first fixed, a release build
with rules had a share of 1.66% and named a hub in 59% of answers, against 1.63% and 58% for a16fda4. Neither had a violation. The first missed the target for the age of coverage, with 133 s against 120: one depot's link
was down for 91 s, until just before the restore.

Two things were not explained:

- `reparent` with seed 601 was not run again. It restarts no depot, so tallies are an unlikely cause there.
- Both runs in the table failed the check that no depot is stale for another's backlog, as did a run of 1501fcd. The restore brings back some depots' backlogs, and also makes every depot catch up, and some were stale for a
  few seconds at a time, 30 s or more later, under `throttled`. The check blames a backlog unless ingress was near the limit before it began. We did not find out how much the backlogs added. The run with tallies also had a log that was not trimmed.

## From 0.2.0 to nearly all the fixes

Last we compared 1501fcd with 74d9529, in the same way and with the same seeds as at first. These were release builds without debug information. Neither had a violation. These are medians of three:

| Run | Commit | Share, % | Steady share, % | Worst minute, % | Lag p99, ms | Recovery, ms | Steady uplink, B/s | Depot, MB | Hub, MB | Root, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| `calm` | 1501fcd | 0.505 | 0.302 | 0.776 | 2,569 |  | 109.2 | 16.5 | 31.5 | 172 |
|  | 74d9529 | 0.509 | 0.297 | 0.795 | 2,563 |  | 105.2 | 19.0 | 38.4 | 191 |
| `reparent` | 1501fcd | 0.527 | 0.328 | 0.775 | 2,572 | 701 | 112.4 | 16.5 | 37.9 | 176 |
|  | 74d9529 | 0.538 | 0.328 | 0.806 | 2,559 | 909 | 113.1 | 18.8 | 49.0 | 184 |
| `storm` | 1501fcd | 0.542 | 0.308 | 0.790 | 2,570 | 1,220 | 121.0 | 17.9 | 31.4 | 177 |
|  | 74d9529 | 0.551 | 0.309 | 0.802 | 2,568 | 1,253 | 124.5 | 20.3 | 38.4 | 188 |

A depot takes up to 15% more memory, a hub up to 29% and the root up to 11%. Share rose by up to 2% of itself. A whole turn took 6% more processor time, which is within the range of the earlier commit.
Recovery in `reparent` ranged from 691 to 1,328 ms before and from 761 to 1,078 ms after, so three runs cannot tell them apart.

Both missed `calm`'s targets for share and uplink with the start included, in every run. With seed 602, 1501fcd also missed `reparent`'s recovery and `storm`'s catch-up. 74d9529 missed nothing else.
