# The benchmarks of release 0.6.0

These are the runs behind [BENCHMARKS.md](../../BENCHMARKS.md) and the README's comparison. A model that wrote none of the product ran them. No run is left out.

## Against the first version, in turn

523ac1b and be8ba250 took turns at `benchmarks/turn`, each under its own lab, on a virtual machine of 32 cores. `calm`, `reparent` and `failover` ran side by side on 10 or 11 cores each, and then the two storms on 16 each.
*Steady* covers only 35 to 50 s of such short runs. The cores waited for the host for 824, 65 and 18 s in the old build's turns, and 286, 91 and 23 s in the new one's. The turns took 3,900 to 5,000 core-seconds, and 6,800 to 6,900.
No run had a violation or a slow batch. Cells have seeds 7601, 7602 and 7603.

| Run | Figure | 523ac1b | be8ba250 |
|---|---|---|---|
| `calm` | Lag p99, ms | 2,528, 2,536, 2,533 | 2,617, 2,616, 2,624 |
| | Steady share, % | 0.342, 0.363, 0.337 | 0.295, 0.299, 0.298 |
| | Worst minute, % | 0.69, 0.71, 0.68 | 1.15, 1.17, 1.15 |
| | Steady uplink, B/s | 112, 113, 111 | 145, 145, 145 |
| | MB of a depot; a hub; the root | 13; 23; 173 to 180 | 31 to 32; 68 to 73; 194 to 197 |
| | Their thousandths of a core | 1.0 to 1.1; 6.2 to 6.3; 104 to 107 | 2.3 to 2.4; 43 to 45; 211 to 234 |
| `reparent` | Recovery, ms | 1,334, 1,358, 1,144 | 792, 693, 850 |
| `failover` | Recovery, ms | 2,166, 2,058, 1,985 | 1,417, 1,297, 1,222 |
| `storm` | Recovery, ms | 1,114, 1,197, 1,590 | 1,660, 1,611, 1,295 |
| | Catch-up, kB | 5.9, 7.5, 6.6 | 18.2, 14.9, 13.9 |
| `country` | Recovery, ms | 2,906, 2,311, 1,969 | 2,867, 3,664, 3,135 |
| Twenty times | Founding, s | 35.8, 29.3, 27.7 | 11.4, 12.3, 12.1 |
| | Every depot returns, s; moves | It has no `--outage` | 21.4, 18.8, 19.3; 386, 115, 127 |
| | A hub dies, ms | 1,973, 677, 769 | 514, 519, 498 |
| | Share, % | 0.92, 1.00, 1.00 | 0.52, 0.50, 0.53 |
| | The busiest root's cores; peak MB | 2.35, 1.55, 1.58; 3,880, 3,952, 3,790 | 1.67, 1.71, 1.31; 2,542, 2,525, 2,451 |

The first version is cheaper in every node, and quicker when the whole country returns. It also does less: no reading leaves its depot, and nothing is signed.

## Against release 0.5.0, in turn

29a0faba and 64ce003e took turns in the same way, on another such machine. The cores waited for the host for 5, 105 and 769 s in the old build's turns, and 74, 11 and 2,188 s in the new one's. No run had a violation, a slow batch or a wrong count.

| Run | Figure | 29a0faba | 64ce003e |
|---|---|---|---|
| `calm` | Lag p99, ms | 2,577, 2,576, 2,576 | 2,618, 2,629, 2,686 |
| | Steady share, % | 0.297, 0.300, 0.294 | 0.301, 0.301, 0.287 |
| | Steady uplink, B/s | 145, 145, 143 | 145, 143, 143 |
| | MB of a depot; a hub; the root | 29; 66 to 69; 182 to 189 | 32 to 33; 68 to 70; 197 to 200 |
| | Their thousandths of a core | 2.3 to 2.5; 46 to 48; 195 to 208 | 1.9 to 2.6; 42 to 45; 193 to 238 |
| `reparent` | Recovery, ms | 706, 806, 812 | 1,246, 832, 971 |
| `failover` | Recovery, ms | 1,121, 1,270, 1,287 | 1,167, 1,257, 1,339 |
| `storm` | Recovery, ms | 1,298, 1,368, 1,517 | 1,826, 1,390, 1,515 |
| | Catch-up, kB, where the lab allows 20 | 19.3, 17.9, 18.7 | 20.9, 20.6, 12.6 |
| `country` | Recovery, ms | 3,351, 2,933, 3,794 | 3,468, 2,940, 3,522 |
| Twenty times | Founding, s | 12.4, 11.8, 11.3 | 5.8, 5.8, 7.0 |
| | Every depot returns, s; moves | 22.5, 22.7, not in time; 1,253, 676, 88 | 15.3, 14.4, 21.4; 354, 118, 285 |
| | A hub dies, ms | 517, 422, 28,278 | 423, 527, 558 |
| | The busiest root's cores; peak MB | 1.17, 1.15, 1.01; 1,980, 2,124, 1,947 | 1.08, 1.11, 1.51; 3,034, 3,079, 3,084 |

- **At Coldway's size no recovery is quicker.** [The quicker election](../word-of-a-death.md) is in this build, and its 0.3 s does not show against 0.5.0. Against be8ba250, on the other machine, the median fell by 0.04 s.
- **A hub's death was slower on each seed.** be8ba250 had taken 693 to 850 ms, so it is either chance or a change between the two. We did not find out which.
- **Lag's p99 is about 45 ms worse** in both sets of turns, and a depot is 4 MB larger. Neither was traced.
- **At twenty times the size, founding takes half as long, and a return a third less,** for half as much memory again. [The allocator](../large-heaps.md) is the likely cause of both.

## Harsh chaos

`bench chaos --cellular --variant harsh --workload hard --hubs 40 --seconds 1800`, with its data in memory. Builds and tests shared the 32 cores, though the run had first claim on them.

The first try, of be8ba250 and seed 7601, ended at its first power cut after three minutes, since the machine lacked xfsprogs. It was never judged. The lab does not look for that program before it starts.

**The second failed, with 2,416 violations.** All 110,799,435 readings counted and were archived, and none of 1,727,637 rows was wrong. The load was 67 to 375, some thread was waiting for a core for 37 to 97% of the time, 1,602 batches were slow, and one packet was 2 s late.

| Violations | What they were | Whose |
|---|---|---|
| 32 of excursions | One withdrawn entry, in each list that had it | The checker's: see below |
| 1 of alarms | None named a copy of d0209 within 50 s | Not traced. It fell in the worst starvation, at a load of 250 to 340, and just after every root had lost power |
| 2,376 of progress | Only 40 are printed. Depots were stale, and roots silent for up to 79 s. At the end a row was a minute behind for d0445, and its window did not settle | Not traced. The longest silence came as the load passed 190, and the roots' own logs say that they were answering during most of it |
| 7 of a late archive | Those printed were 120 to 132 s behind, where 120 are allowed | Not traced |

Time was waived for 67%, recovery's p50 and p99 were 11 and 171 s, and the worst minute was 1.84%. One hub that was throttled for 90 s sent 12% of its part, where a quarter is demanded.
By their logs, the roots answered 23, 33, 23 and 53 s after the four restores. In 0.5.0 that took 6 to 14 minutes.

**The excursion.** A sensor read 6.76 against a limit of 6.5, and then its logger held back 39 readings. The next live reading, 7.02, and the first of the late ones, 6.5, were logged in one millisecond and in that order.
Between them, 6.76 and 7.02 were a true run of 40 s. The depot listed just that, and withdrew it. That depot later lost its disk, so the checker went by its log, whose lines it sorts by time within a millisecond. The late reading then passed for one in order. It now takes their order from the receipts.

**The third was never judged.** It was of 10808c45 and seed 7602, at a load of 45 to 200. The lab's faults ended at 733 s, when it could not hold d0320's feeder for 15 s, and it wrote no record. [That is listed](../../docs/known-issues/stuck-or-late/a-depot-stopped-taking-readings-in-one-harsh-run.md).
By their logs, the roots answered 16 and 22 s after they began to read the vault in its two restores. No harsh run was made on a quiet machine, nor the three of 900 s that the targets are for.

## Beside Prometheus

`tiertrack-lab federation SYSTEM --hubs 4 --workload hard`, with Prometheus 2.42 and `--sparse --hold --per-query --federate-ms 10000 --scrape-ms 10000`. The two ran side by side on a busy machine, once for each of two builds. The README has the later.
Calm runs had `--seconds 130` and seeds 7601 to 7603. One more had `--seconds 120 --outage hub-death --outage-seconds 120`. Only windows that lay wholly within a run are counted, so their number varies.

| | be8ba250 | Prometheus | 10808c45 | Prometheus |
|---|---|---|---|---|
| Share, % | 0.438, 0.448, 0.440 | 4.70, 4.71, 4.68 | 0.424, 0.433, 0.459 | 4.70, 4.73, 4.71 |
| Age p99, s | 2.12, 2.06, 2.09 | 25.9, 27.5, 26.1 | 2.11, 2.18, 2.14 | 27.4, 27.8, 28.2 |
| Uplink, B/s | 158, 156, 157 | 120, 120, 120 | 157, 161, 160 | 119, 120, 120 |
| A hub's cores; MB | 0.024 to 0.025; 72 to 75 | 0.058 to 0.060; 105 to 106 | 0.027 to 0.031; 74 to 75 | 0.061 to 0.077; 103 to 117 |
| The control room's | 0.025 to 0.026; 79 to 81 | 0.009 to 0.010; 81 to 84 | 0.027 to 0.031; 81 to 82 | 0.010 to 0.013; 82 to 92 |
| Rows missing with a hub dead, of 2,433 | 0 | 205 to 210 | 0 | 204 to 214 |
| Windows' rows that were exact after that run | 456 of 456 | 111 | 304 of 304 | 78 |
| ... after the calm runs | 450 of 450 | 146 | 149 of 149 | 49 |

So Prometheus's windows are mostly inexact with no fault at all, since it samples.

## What hubs send each other

`tiertrack generate --hubs 4 --workload hard` ran under `up --spread`, on loopback with packets of 1,500 bytes. After 90 s, nftables counted the IP bytes between the hubs' addresses for 60 s.
Seeds 7601 to 7603 of 10808c45 gave 14.7, 14.6 and 14.6 kB/s for each hub. Seed 7601 of 29a0faba gave 45.9.

## Clinics

`tiertrack-lab clinics` gave 8.5 and 14.9 MB a month at be8ba250, and 8.6 and 14.8 at 10808c45. Release 0.4.0 had 6.9 and 12.4, before signatures.

## Beside VictoriaMetrics

This is Debian 12's 1.79.5, with its defaults. Each program was sent 40 readings a second for 30 s, was killed just after its last reply, and was started again. Three runs gave the same counts. With SIGTERM, all kept all 1,200.

| A depot | vmagent | vmagent, with its uplink down | VictoriaMetrics |
|---|---|---|---|
| 1,200 | 1,160 | 0 | 800 |

A first try sent them in 6 s, and VictoriaMetrics then kept none. On 1.112.0, vmagent with its uplink down had kept 1,000, so that 0 says more about the old release than about vmagent.

Intake is in [BENCHMARKS.md](../../BENCHMARKS.md#a-depots-intake). Its last run of VictoriaMetrics was ended by our own time limit. The sender is Python, which may bound the peers' rates. A trial of the script on a busy machine, at be8ba250, gave 104,000 for the depot, 551,000 for vmagent and 769,000 for VictoriaMetrics.

**The comparison of whole networks was not repeated.** It needs stream aggregation, which 1.79.5 lacks, and conda-forge has no build. At release 0.5.0, against 1.112.0 at 4 hubs, it gave these:

| | tiertrack | VictoriaMetrics, in three designs |
|---|---|---|
| Four queries: share; age p99 | 0.19 to 0.20%; 3.0 s | 1.4 to 1.5%; 8 to 12 s |
| Uplink, B/s | 140 | 450 to 1,170 |
| A hub's MB; cores | 56; 0.030 | 19 to 20; 0.008 to 0.016 with vmagent alone, and 105; 0.032 with a store |
| Extra uplink for a moved depot | 11 kB | 1.5 to 2 kB |
| 275 queries: share; age p99 | 0.35%; 3.0 s | 19 to 20%; 12 to 13 s with rules every 2 s, and 4.3%; 28 s every 10 s |

## New seeds

20,000 were asked for, and 11,500 were run, half of them with `--owe`. Builds had most of the machine. A seed that is late may hide a worse failure, since these sweeps keep their deadlines.

| Commit | First seeds | Seeds | Only late | More than late |
|---|---|---|---|---|
| be8ba250 | 8400000 | 3,250 | 43 | 6. Five were traced and mended, in the product or its judge, and one passes untraced |
| dbc55e27 | 8500000 | 2,500 | 23 | 1 |
| 4219b77f | 8600000, 8700000 | 5,750 | 58 | 10 |

The last eleven are [open, and untraced](../../docs/known-issues/untraced-seeds.md). By kind: a lost disk is not shown, an excursion is wrongly taken for history or for none, and a debt is never paid, twice each.
Once each: a true run is not listed, an excursion ends wrongly, a depot's list is not the roots', a step of time is not allowed, and a note and an excursion's extremes are wrong.
Of the last 58, 56 had a depot stale that had a path. Of seeds 0 to 1,999 and the pinned ones, 14 are late and none is worse.
