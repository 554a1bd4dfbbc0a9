# The benchmarks of release 0.2.0

These are the runs behind [the figures of that time](release-0.3.0.md), all of a release build of 7e2d0ce with `--cellular`, at 40 hubs unless they say otherwise.
Nodes kept their data in memory. No run was repeated or left out, and none gave a wrong value, count, archive or excursion.

## Against release 0.1.0, in turn

523ac1b and 7e2d0ce took turns on one virtual machine of 32 cores, three times each, with seeds 601, 602 and 603. Each was run by its own lab.
Three networks ran side by side on 10 cores each, and `chaos` on the other two. Failures ran for `--seconds 65`, and so had one failure each.
Storms had `--storm-seconds 40 --seconds 80`. 7e2d0ce also had its rules, and its archive in all but `calm`.

| Run | Figure | 523ac1b | 7e2d0ce |
|---|---|---|---|
| `reparent` | Recovery, s | 1.36, 1.42, 1.51 | 0.68, 0.84, 0.68 |
| `blackhole` | Recovery, s | 3.14, 3.34, 2.51 | 1.79, 1.96, 1.54 |
| `failover` | Recovery, s | 1.66, 1.94, 1.89 | 2.19, 1.24, 1.24 |
| `storm` | Recovery, s | 0.93, 1.34, 1.22 | 1.01, 1.31, 0.98 |
| `storm --variant country` | Recovery, s | 8.36, 4.25, 3.77 | 3.34, 3.17, 3.15 |
| `chaos --hubs 4 --seconds 240` | Waived, % | 1.3, 27.4, 5.2 | 0, 0, 0 |
| | Lag p99, s | 2.78, 11.62, 2.97 | 2.68, 3.44, 2.71 |
| | Worst recovery, s | 4.67, 14.26, 3.91 | 4.51, 7.12, 8.19 |
| | Steady share, % | 0.91, 1.14, 1.05 | 1.07, 1.35, 1.13 |
| `calm --seconds 90` | Steady share, % | 0.351, 0.349, 0.353 | 0.304, 0.302, 0.305 |
| | Worst minute, % | 0.69, 0.68, 0.69 | 0.79, 0.77, 0.77 |
| | Steady uplink, B/s | 111.6, 111.4, 111.9 | 94.5, 94.2, 94.6 |

The machine had neighbours. Its cores waited for the host for 840, 257 and 59 s in the turns of 523ac1b, and for 14, 203 and 375 s in those of 7e2d0ce,
against 3,200 to 4,100 s of work in each. So the 8.36 s is probably too high.

523ac1b had no violation. 7e2d0ce had one of the kind `ineffective`, in `chaos` with seed 601: the lab killed a depot, and found its process still there when it looked.

## `chaos --more-queries 35 --seconds 600`

| Seed | Cores | Violations | Slow batches | Lag p99, s | Recovery: median, p90, p99, worst, s | Waived | Steady share | Worst minute |
|---|---|---|---|---|---|---|---|---|
| 501 | 16 | 0 | 231 | 2.66 | 0.94, 2.36, 7.51, 8.65 | 0% | 1.02% | 1.66% |
| 502 | 16 | 0 | 245 | 2.64 | 0.95, 2.32, 6.44, 18.45 | 0% | 0.97% | 1.56% |
| 503 | 8 | 2,184 of progress | 18,655 | 39.5 | 5.69, 40.7, 77.6, 94.4 | 40% | 1.52% | 1.89% |

Of the six slowest recoveries in each of the first two runs, eight were of depots that came back with an empty or an old disk. One was of a depot that was
killed, and three were one restart of all the roots, at 6.4 s.

On 8 cores the lab could not read its byte counters for up to 21 s, so `share_60s_ceiling` was 2.39%, which fails the gate. An earlier run at 0cd2ce0 went the same way, with
4,229 violations of progress. It had 16 cores on a crowded host, and its data on disk. In a smaller starved run we saw how overload feeds itself: a hub
that is short of processor time misses a probe, its depots are moved, and the moves cost more time and then the minute's budget.

## Every other run

Each ran on a virtual machine with 8 cores. It had that to itself, except that the three runs of `chaos --hubs 4` shared one, and the six of `cascade --hubs 4` another.

| Run | Seed | Violations | Recoveries, s | Lag p99, s | Waived | Steady share | Worst minute | Steady uplink, B/s |
|---|---|---|---|---|---|---|---|---|
| `blackhole --seconds 115` | 501 | 0 | 1.67, 1.74 | 2.58 | 0.0% | 0.313% | 0.776% | 118.2 |
|  | 502 | 0 | 1.78, 1.77 | 2.58 | 0.0% | 0.318% | 0.790% | 113.8 |
|  | 503 | 0 | 1.77, 1.39 | 2.57 | 0.0% | 0.320% | 0.795% | 111.0 |
| `blackhole --variant from-roots --seconds 115` | 501 | 0 | 3.25, 1.95 | 2.58 | 0.0% | 0.314% | 0.788% | 106.8 |
|  | 502 | 0 | 2.13, 1.75 | 2.59 | 0.0% | 0.309% | 0.786% | 114.9 |
|  | 503 | 0 | 2.75, 2.97 | 2.59 | 0.0% | 0.312% | 0.785% | 106.7 |
| `blackhole --variant paused --seconds 115` | 501 | 0 | 1.88, 1.96 | 2.58 | 0.0% | 0.312% | 0.770% | 120.5 |
|  | 502 | 0 | 1.97, 1.51 | 2.56 | 0.0% | 0.311% | 0.789% | 118.1 |
|  | 503 | 0 | 1.95, 1.77 | 2.58 | 0.0% | 0.316% | 0.776% | 120.5 |
| `calm --no-archive --seconds 150` | 501 | 0 |  | 2.59 | 0.0% | 0.290% | 0.757% | 97.4 |
|  | 502 | 0 |  | 2.57 | 0.0% | 0.284% | 0.769% | 95.3 |
|  | 503 | 0 |  | 2.56 | 0.0% | 0.289% | 0.764% | 95.5 |
| `calm --no-rules --seconds 150` | 501 | 0 |  | 2.57 | 0.0% | 0.286% | 0.763% | 106.3 |
|  | 502 | 0 |  | 2.56 | 0.0% | 0.285% | 0.777% | 106.3 |
|  | 503 | 0 |  | 2.56 | 0.0% | 0.288% | 0.770% | 106.6 |
| `calm --seconds 150` | 501 | 0 |  | 2.56 | 0.0% | 0.291% | 0.765% | 108.3 |
|  | 502 | 0 |  | 2.55 | 0.0% | 0.287% | 0.772% | 106.3 |
|  | 503 | 0 |  | 2.56 | 0.0% | 0.290% | 0.781% | 106.5 |
| `calm --workload hard --no-archive --seconds 150` | 501 | 0 |  | 2.61 | 0.0% | 0.466% | 1.024% | 105.9 |
|  | 502 | 0 |  | 2.59 | 0.0% | 0.463% | 1.059% | 105.9 |
|  | 503 | 0 |  | 2.60 | 0.0% | 0.470% | 1.003% | 106.5 |
| `calm --workload hard --seconds 150` | 501 | 0 |  | 2.57 | 0.0% | 0.467% | 1.029% | 116.5 |
|  | 502 | 0 |  | 2.58 | 0.0% | 0.459% | 1.003% | 117.8 |
|  | 503 | 0 |  | 2.58 | 0.0% | 0.466% | 1.058% | 117.0 |
| `cascade --workload hard --hubs 4 --seconds 230` | 501 | 0 | 0.96, 1.59, 2.85, 1.08 | 2.69 | 0.0% | 0.997% | 1.579% | 222.9 |
|  | 502 | 0 | 1.97, 2.55, 1.79 | 2.61 | 0.0% | 0.894% | 1.388% | 203.4 |
|  | 503 | 0 | 2.36, 2.22, 1.37, 2.08 | 2.62 | 0.0% | 0.745% | 1.299% | 174.0 |
| `cascade --workload hard --hubs 4 --seconds 230 --tune limit=100` | 501 | 0 | 0.95, 1.34, 2.65, 2.09 | 2.73 | 0.0% | 0.964% | 1.550% | 220.9 |
|  | 502 | 0 | 2.60, 2.57, 1.42 | 2.65 | 0.0% | 0.896% | 1.498% | 201.8 |
|  | 503 | 0 | 1.69, 2.22, 1.35, 2.07 | 2.54 | 0.0% | 0.750% | 1.373% | 173.5 |
| `cascade --workload hard --seconds 170` | 501 | 0 | 2.37, 1.61, 1.52 | 2.72 | 0.0% | 0.569% | 1.227% | 131.2 |
|  | 502 | 0 | 2.53, 2.72 | 2.59 | 0.0% | 0.585% | 1.226% | 129.3 |
|  | 503 | 0 | 2.50, 2.62, 1.60 | 2.59 | 0.0% | 0.580% | 1.169% | 129.1 |
| `cascade --workload hard --seconds 170 --tune limit=100` | 501 | 0 | 2.40, 1.40, 2.75 | 2.65 | 0.0% | 0.561% | 1.101% | 132.0 |
|  | 502 | 0 | 2.98, 2.50 | 2.57 | 0.0% | 0.577% | 1.207% | 129.5 |
|  | 503 | 0 | 2.32, 2.23, 1.50 | 2.62 | 0.0% | 0.583% | 1.183% | 128.4 |
| `chaos --hubs 4 --seconds 600` | 501 | 0 | median 1.08, p99 6.58 | 2.67 | 0.0% | 1.082% | 1.578% | 255.0 |
|  | 502 | 0 | median 1.02, p99 7.41 | 2.73 | 0.0% | 1.128% | 1.681% | 286.9 |
|  | 503 | 0 | median 0.92, p99 6.57 | 2.76 | 0.9% | 1.221% | 1.710% | 324.3 |
| `edits --seconds 70` | 501 | 0 |  | 2.60 | 0.0% | 0.427% | 0.970% | 123.1 |
|  | 502 | 0 |  | 2.67 | 0.0% | 0.427% | 0.982% | 135.7 |
|  | 503 | 0 |  | 2.77 | 0.0% | 0.448% | 0.994% | 132.7 |
| `failover --seconds 115` | 501 | 0 | 1.09, 1.42 | 2.57 | 0.0% | 0.383% | 0.925% | 110.8 |
|  | 502 | 0 | 1.25, 1.24 | 2.57 | 0.0% | 0.380% | 0.921% | 111.8 |
|  | 503 | 0 | 1.10, 1.21 | 2.55 | 0.0% | 0.377% | 0.925% | 106.5 |
| `failover --variant follower --seconds 115` | 501 | 0 | 2.33, 2.14 | 2.59 | 0.0% | 0.368% | 0.899% | 111.2 |
|  | 502 | 0 | 2.11, 2.53 | 2.57 | 0.0% | 0.369% | 0.893% | 103.3 |
|  | 503 | 0 | 2.58, 2.28 | 2.59 | 0.0% | 0.364% | 0.903% | 111.3 |
| `failover --variant paused --seconds 115` | 501 | 0 | 1.97, 2.18 | 2.61 | 0.0% | 0.374% | 0.915% | 105.7 |
|  | 502 | 0 | 2.02, 2.01 | 2.61 | 0.0% | 0.384% | 0.942% | 106.0 |
|  | 503 | 0 | 1.85, 2.55 | 2.60 | 0.0% | 0.388% | 0.912% | 113.7 |
| `flood --seconds 100` | 501 | 0 |  | 5.13 | 99.6% | 1.609% | 1.718% | 218.4 |
|  | 502 | 0 |  | 5.68 | 99.7% | 1.615% | 1.717% | 185.1 |
|  | 503 | 0 |  | 5.35 | 99.7% | 1.618% | 1.718% | 222.2 |
| `reparent --seconds 115` | 501 | 0 | 0.71, 0.98 | 2.57 | 0.0% | 0.311% | 0.773% | 114.6 |
|  | 502 | 0 | 0.94, 0.73 | 2.58 | 0.0% | 0.312% | 0.787% | 118.6 |
|  | 503 | 0 | 0.74, 0.97 | 2.57 | 0.0% | 0.321% | 0.785% | 111.3 |
| `reparent --variant with-depots --no-archive --seconds 115` | 501 | 0 | 1.45 | 2.57 | 0.0% | 0.304% | 0.771% | 101.5 |
|  | 502 | 0 | 1.41 | 2.56 | 0.0% | 0.303% | 0.780% | 100.9 |
|  | 503 | 0 | 1.70 | 2.56 | 0.0% | 0.313% | 0.774% | 102.3 |
| `storm --seconds 210` | 501 | 0 | 1.47, 0.96, 1.29 | 2.56 | 0.0% | 0.288% | 0.762% | 137.0 |
|  | 502 | 0 | 1.08, 1.06, 1.11 | 2.59 | 0.0% | 0.294% | 0.781% | 137.0 |
|  | 503 | 0 | 1.09, 1.17, 0.92 | 2.57 | 0.0% | 0.290% | 0.782% | 137.7 |
| `storm --variant country --seconds 165` | 501 | 0 | 3.88 | 2.60 | 0.0% | 0.346% | 0.774% | 518.9 |
|  | 502 | 0 | 5.16 | 2.54 | 0.0% | 0.362% | 0.780% | 524.7 |
|  | 503 | 0 | 4.48 | 2.59 | 0.0% | 0.355% | 0.775% | 527.8 |
| `storm --variant history --seconds 200` | 501 | 0 |  | 4.72 | 0.0% | 0.289% | 0.818% | 111.9 |
|  | 502 | 0 |  | 8.38 | 0.0% | 0.291% | 0.861% | 112.3 |
|  | 503 | 1 progress |  | 13.85 | 0.0% | 0.293% | 1.051% | 111.7 |
| `thrash --no-archive --seconds 150` | 501 | 0 |  | 2.55 | 0.0% | 0.341% | 0.828% | 95.6 |
|  | 502 | 0 |  | 2.59 | 0.0% | 0.340% | 0.823% | 96.3 |
|  | 503 | 0 |  | 2.59 | 0.0% | 0.341% | 0.833% | 96.2 |
| `thrash --variant chatter --seconds 90` | 501 | 0 |  | 2.56 | 0.0% | 0.369% | 0.867% | 106.3 |
|  | 502 | 0 |  | 2.56 | 0.0% | 0.367% | 0.866% | 106.2 |
|  | 503 | 0 |  | 2.57 | 0.0% | 0.364% | 0.868% | 104.6 |

The three scripts that showed the defect of backlogs in 523ac1b now pass. Each has one depot upload a long history, which used to make other depots stale. Now only that one is.
