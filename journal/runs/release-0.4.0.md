# The benchmarks of release 0.4.0

These are the runs at Coldway's size behind [its figures](release-0.4.0-figures.md). Each is `tiertrack-lab bench RUN --hubs 40 --cellular`, in a release build, by that commit's own lab, with its data in memory.
`calm` had `--seconds 75`, failures 65, and `country` 80 with a cut of 40. So *steady* covers only 35 to 50 s. Cells have seeds 4101, 4102 and 4103. None of these 33 runs had a violation, or waived anything.

## Against release 0.3.0, in turn

f9d8a73c and 5365d4bb took turns on one virtual machine of 32 cores. Four networks ran side by side: `calm` and `reparent` on 7 cores each, `failover` on 8 and `country` on 10.

**Four was one too many, on a host that had neighbours.** The cores waited for the host for 1,789, 485 and 132 s in the old build's turns, and 1,507, 589 and 432 s in the new one's, against 2,800 to 3,900 s of work.
The new build needs a fifth more processor time in all, and its first turn was starved: three of its networks had about 2,000 slow batches each. The old build bore as bad a turn with a lag p99 of 2.7 s.

| Run | Figure | f9d8a73c | 5365d4bb |
|---|---|---|---|
| `calm` | Lag p99, s | 2.64, 2.59, 2.58 | **5.01**, 2.61, 2.60 |
| | Steady share, % | 0.298, 0.305, 0.300 | **0.358**, 0.329, 0.324 |
| | Worst minute, % | 0.79, 0.81, 0.79 | 1.04, 1.04, 1.03 |
| | Steady uplink, B/s | 108, 109, 109 | 110, 104, 103 |
| | Depot, MB | 19.3, 19.0, 18.8 | **26.8, 26.9, 26.8** |
| | Hub, MB | 39, 39, 38 | **62, 62, 63** |
| | Root, MB | 196, 196, 197 | 191, 186, 186 |
| | Depot, thousandths of a core | 2.2, 2.2, 1.6 | 2.7, 2.5, **2.4** |
| | Hub, the same | 20, 20, 16 | **30, 33, 35** |
| | Root, the same | 208, 228, 189 | 196, 246, 245 |
| `reparent` | Recovery, s | 1.18, 1.25, 0.94 | **3.42**, 0.87, 0.71 |
| | Lag p99, s | 2.68, 2.60, 2.58 | **5.98**, 2.60, 2.58 |
| | Steady share, % | 0.320, 0.323, 0.325 | **0.382**, 0.349, 0.348 |
| `failover` | Recovery, s | 2.13, 1.25, 1.19 | **3.50**, 1.23, 1.20 |
| | Lag p99, s | 2.62, 2.60, 2.60 | **4.00**, 2.58, 2.57 |
| | Steady share, % | 0.299, 0.310, 0.311 | **0.424**, 0.335, 0.328 |
| | Among the roots, kB/s | 346, 353, 340 | 245, 230, 225 |
| `country` | Recovery, s | 4.67, 3.89, 2.69 | 5.54, **6.47, 4.90** |
| | Lag p99, s | 2.58, 2.59, 2.58 | 2.70, 2.61, 2.63 |
| | Steady share, % | 0.546, 0.535, 0.456 | **0.724, 0.704, 0.672** |

Bold figures miss a lag of 3 s, or add over a tenth to the steady share, or over a third to anything else.

## The last build

d5907e19 ran on a quiet host, whose cores waited 5 s at most. `country` had 16 cores, and the others 8. The old build was not run beside it.

| | `reparent` | `failover` | `country` |
|---|---|---|---|
| Recovery, s | 0.79, 0.59, 0.80 | 1.13, 1.18, 1.16 | 3.77, 2.34, 2.42 |
| Lag p99, s | 2.57, 2.56, 2.57 | 2.59, 2.55, 2.54 | 2.57, 2.55, 2.58 |
| Steady share, % | 0.321, 0.327, 0.324 | 0.308, 0.311, 0.307 | 0.492, 0.506, 0.505 |
| Worst minute, % | 0.99, 1.01, 0.98 | 1.10, 1.15, 1.14 | 1.00, 1.01, 1.00 |
| Steady uplink, B/s | 115, 115, 114 | 104, 104, 104 | 389, 399, 384 |
| Depot, MB | 27.1, 27.2, 27.2 | 27.2, 27.1, 27.3 | 27.4, 27.5, 27.3 |
| Hub, MB | 74, 63, 66 | 61, 64, 62 | 62, 61, 63 |
| Root, MB | 177, 179, 179 | 145, 156, 161 | 184, 186, 188 |

The steady share is back at the old build's. [Cursors became cheaper](../harsh-chaos.md#what-each-change-gained) in between, but the host was quieter too, and we did not part the two.

## What got worse, and why

We profiled release 0.3.0 and 5365d4bb side by side, in `country` at 3 hubs, once each on a busy machine.

| | 0.3.0 | 5365d4bb |
|---|---|---|
| Recovery | 1.59 s | 1.40 s |
| Processor time of all processes, in the three seconds of the return | 2.0 s | 2.2 s |
| The program's code and constants | 38 MB | 60 MB |
| A depot's resident pages: of files; its own | 19.4; 2.3 MB | 24.4; 2.6 MB |
| A hub's | 20.2; 20.3 MB | 26.8; 28.5 MB |
| Hubs' processor time | 4.6 s | 8.1 s: 3.9 in the loop, 3.5 in the links' threads and 0.6 in the store |
| Depots' | 13.6 s | 19.7 s |

- **`country` is short of cores, and the protocol is no slower.** The return costs about 1.0 s more than three calm seconds do, for 112 depots. For 1,500 that is 14 core-seconds, or 0.9 s on 16 cores.
  The new build leaves fewer of 10 cores free for it. That is our reading, since the two were not run in turn on 16.
- **A depot's memory is the program.** Some of the growth is the build: `release` now has 16 codegen units, which [once added 3 MB](../footprint.md#an-unexplained-peak). Packages still have one.
- **A hub pays for its copy,** which [added 60% by itself](../hub-copy.md#what-it-costs). The largest single item in its profile is now switching between threads.
- **A depot wakes more often.** Its time in switching and polling rose by four fifths. It follows its own excursions twice a second, which is the likely cause.

Next we would run a small hub's links on one thread, and let a depot follow its excursions only when its log has grown or a deadline is due. Neither was tried.

## Not measured

- **The baseline, a952973.** Its own lab has no `--cellular`, so we gave its program to the new lab with `--program`. All three turns overran their 230 s, and left no output, so we do not know why.
  `calm` and `blackhole` of d5907e19 ran in the same turns, and were lost with them. Try such a pairing at one hub first. [Release 0.1.0](release-0.1.0/README.md) is the last that was compared with the baseline.
- Silent and paused hubs and roots, regional storms, `cascade`, `flood`, `edits`, `thrash` and the hard workload when calm, all at 40 hubs.
- What rankings and percentiles add, and the comparison with Prometheus. [Their last figures](release-0.3.0.md) are of release 0.2.0.
