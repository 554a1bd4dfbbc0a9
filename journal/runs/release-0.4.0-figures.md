# The figures of release 0.4.0

This is what BENCHMARKS.md said until release 0.6.0, with the targets of that time. [The current one](../../BENCHMARKS.md) has only what was measured again.

These are the figures of release 0.4.0. Each names the commit that was run, and a few small fixes came after the last of those. A target is the most that is allowed, and a figure that misses it is marked **missed**.
A floor is the least that the design allows, by arithmetic. [The journal](release-0.4.0.md) has every run, and lists what was not measured again.
Depots now [sign their reports](../signed-copies.md), which adds about 82 bytes to each. No figure for an uplink here includes that. [The fixes since 0.4.0](last-check-of-0.5.md#what-the-fixes-cost) take a calm depot's from 104 to 146 B/s, which misses its target.
[Earlier releases' figures](release-0.3.0.md) cover more scenarios, and a comparison with Prometheus.

| Term | Meaning |
|---|---|
| Recovery | How long after a failure, or the end of an outage, every depot that it affected is current again. |
| Lag | How long after a reading is logged every answer covers it. |
| Share | Traffic into the control room, as a part of what the raw readings would take. *Steady* leaves out the first minute. |
| Uplink | Traffic on one depot's link, both ways, with headers and the archive. |
| Waived | The part of the time in which `throttled` excused a depot from being current. |

[The API's reference](../../docs/api.md#how-the-figures-are-defined) defines these exactly, and [the lab's guide](../../docs/lab.md#scenarios) describes each run.

## Coldway's size

That is 60,000 sensors, 1,500 depots, 40 hubs and 300 queries, with each node a real process. Depots' links have a round trip of about 150 ms, and lose 1% of their packets each way.
Networks ran side by side on a virtual machine of 32 AMD EPYC cores. They kept their data in memory, so no figure includes the time that a disk takes to sync.

Release 0.4.0 is d5907e19 here, and 0.3.0 is f9d8a73c. Each cell has seeds 4101, 4102 and 4103, or their range. Each run lasts about two minutes and has one failure. None broke a promise.
Nothing was to get worse by over a third. **The columns' times do not compare exactly:** 0.3.0 had fewer cores and a busier host, and did better in earlier runs, which are in brackets.
The journal has 0.3.0 [in turn with a slightly earlier build](release-0.4.0.md#against-release-030-in-turn), which was slower in `country` on equal cores.

### Recovery

| Run | Target | Floor | 0.4.0 | 0.3.0 |
|---|---|---|---|---|
| `reparent`: a hub is killed | 1.2 s | 0.35 s | 0.79, 0.59, 0.80 s | 1.18, 1.25, 0.94 s (0.8 to 0.9) |
| `failover`: the leading root is killed | 2 s | Up to 0.9 s before an election | 1.13, 1.18, 1.16 s | 2.13, 1.25, 1.19 s (0.9 to 1.2) |
| `storm --variant country`: every depot returns after 40 s | 4 s | 0.9 s of work for its 16 cores | 3.77, 2.34, 2.42 s | 4.67, 3.89, 2.69 s (1.5 to 2.8) |
| Lag p99, in all of these | 3 s | 2.1 s: a beat and the links | 2.54 to 2.59 s | 2.58 to 2.68 s |

### Traffic and cost

These are from the runs of `reparent`, so they include a hub's death and its return. Memory and cores are those of the largest node of each kind.

| Figure | Target | 0.4.0 | 0.3.0 |
|---|---|---|---|
| Steady share, whose floor is 0.21% for headers | A tenth more | 0.321 to 0.327% | 0.320 to 0.325% |
| Share in the worst minute, with the start | 2% | 0.98 to 1.01% | 0.79 to 0.82% |
| Steady uplink | A third more | 114 to 115 B/s | 114 to 116 B/s |
| A depot's memory | 30 MB; a third more | 27 MB, which **missed** the second | 19 MB |
| A hub's memory | A third more | 63 to 74 MB, **missed** | 48 to 49 MB |
| The root's memory | A third more | 177 to 179 MB | 180 to 193 MB |
| A depot's cores | A third more | 0.0017 to 0.0022 | 0.0017 to 0.0024 |
| A hub's cores | A third more | 0.035 to 0.042, **missed** | 0.021 to 0.026 |
| The root's cores | A third more | 0.18 to 0.21 | 0.19 to 0.23 |

Hubs now keep a copy of their own depots' readings and of two other hubs'. All but 3 MB of a depot is pages of the program, which has grown. The packaged program is smaller, and was not measured.

## A depot's link

### A clinic's month

`tiertrack-lab clinics` counts every IP byte of real depots that have ten sensors and a `stale_after` of 5 minutes. This is one run of e8bc40b1, on a link with no loss, extrapolated from six reports of each depot.
The target is 10 MB. The floor is 5.0 MB, for [headers alone](../quiet-depots.md#what-it-costs).

| Sensors read every | A month | With a dropped link each hour |
|---|---|---|
| Ten minutes | 6.9 MB | 8.8 MB |
| Minute | 12.4 MB, **missed** | 15.2 MB, **missed** |

### Rebuilding a lost disk

This is the time until a depot of 40 sensors at 1 Hz is current again, if it must fetch 58 minutes of its log, which is nearly the most.
It is simulated, at 92452705, with a round trip of about 170 ms. Readings whose times jitter take more bytes.

| Times jitter by | On a wide link | At 16 kbit/s | Floor for those bytes at 16 kbit/s |
|---|---|---|---|
| Nothing | 3.1 s | 8.6 s | 5.3 s |
| ±5 ms | 3.7 s | 60 s | 46 s |
| ±200 ms | 5.2 s | 130 s | 98 s |

## A thaw of every unit

Every unit fails within a minute, under ten rules. `rehearse` played that at Coldway's size in virtual time, at e8bc40b1, with seeds 4101 to 4103. Its links lose nothing, and it checks no answers.

| Figure | Target | Measured |
|---|---|---|
| Until the root has each depot's first alert, p99 | 30 s | 2.1 s, which is about one beat |
| Part of the traffic limit that is used, on average | | 78%, where 87% can be granted |
| Waived; age of coverage, p99 | | 68%; 77 to 79 s |

## Questions about the past

`benchmarks/questions` times one hub's archive on a local disk. These are medians of three runs on 32 idle cores, as recorded in 6e1995d2. Decoding alone is the floor, and the target for `ask` is twice that.

| | A day: 130 million readings | DuckDB, on the day's export | A month: 3.9 billion |
|---|---|---|---|
| Decoding alone | 1.61 s | | 10.5 s |
| `ask` for each sensor's daily minimum, maximum and mean | 1.87 s | 0.45 s | Not timed |
| `ask` for each sensor's `mkt` | 1.93 s | 0.26 s | Not timed |
| That daily log for one depot. The target for a month is 1 s | 0.20 s | 0.16 s | Not timed |
| `export parquet` | 2.11 s | | 24.9 s |
| `rules test` | 10.6 s | | 17.6 s |

[The journal](../asking-the-archive.md) has the tuning, and why a day's `rules test` is slow.

## A national fleet

That is 30,000 depots, 7 million sensors, 100 hubs and 1,000 queries, at peak, in [the national rig](../../docs/lab.md#the-national-rig) on 32 cores.
These are from one run of e8bc40b1, in which the rig was short of cores, so the times are rough. Its counts were right, but it was cut off before its values were checked.
On a busy host the fleet did not finish starting. Figures marked † are from one run of half of it, at ebb7d655.

| Figure | Target | Floor | Measured |
|---|---|---|---|
| Founding | 60 s | | 33 s |
| A root's restart | 15 s | | 21 s, **missed** |
| Lag p99 | 3 s | 2.1 s | 2.8 s |
| The leading root | 2 cores; 6 GB | | 0.98 cores; 2.1 GB |
| Share | 2% | | 2.05%, **missed**, in a minute that includes some of the start |
| The largest hub dies: recovery of 99.9%; of the last | 3 s; 6 s | 1.4 s | 7.8 s for both, **missed** |
| The leading root dies: recovery | 3 s | 0.9 s | 3.06 s, **missed** |
| A third of the depots return after 12 hours; others that turn stale | 30 s; 0 | | Not run. After 20 seconds: 27 s; 1,002, **missed** |
| 1% of the depots are wiped or put back | Each reading counts once | | It did† |
| A query is added; 1,000 sensors are edited | Answered in 1 s | | 0.7 s†; 3.3 s†, **missed** |
| Depots that those changes make stale | 0 | | 2,767 at once at c4b0ab30, **missed** |
| Depots that are stale against promise 6 | 0 | | 0 while starting or calm, 1 for the leader, 5 for the hub and 974 for the outage, **missed** |

[The journal](national.md) names the bottleneck of each miss.

## Twenty times Coldway

That is 1.2 million sensors, 30,000 depots, 800 hubs, 1,000 queries and three real roots, under `tiertrack-lab scale` on 32 cores. These are two runs of 32c67428, and earlier ones of 0.3.0.

| Figure | Target | 32c67428 | 0.3.0 |
|---|---|---|---|
| Every depot returns: recovery | 5 s | 11 and 17 s, **missed** | 16 to 24 s |
| Needless moves meanwhile | 0 | 164 and 173, **missed** | 1,500 to 2,700 |
| Founding | 10 s | 10.6 to 10.8 s, **missed** | 38 to 42 s |
| The busiest root's cores | 0.3 | 1.1 to 1.2, **missed** | 1.1 to 1.4 |
| Its memory | 700 MB | 1.8 to 2.0 GB, **missed** | 2.3 to 2.8 GB |

## Under every fault at once

Each is one run of `bench chaos --cellular --variant harsh --workload hard`, on a busy machine. The targets are for runs of 900 s.

| Run | Waived: target; measured | Recovery p99: target; measured | Violations |
|---|---|---|---|
| 4 hubs, 900 s, at 103fe8ca | 20%; 93%, **missed** | None; 122 s | 8,945, **missed** |
| 40 hubs, 600 s, at b82cc27f | 5%; 79%, **missed** | 10 s; 123 s, **missed** | 2, **missed** |

At 4 hubs nearly all violations are of progress. At 40 [nothing was lost or misstated](the-harsh-run-traced.md#run-again): the archive was late once, and one fault met no packet.
At 4 hubs these faults ask for 155% of the traffic limit. Their floor is 92%, and only 87% can be granted.
[The journal](../harsh-chaos.md) says where the bytes go.

## In simulation

| Run | Figure | Target | Measured |
|---|---|---|---|
| `sim --seeds 50000 --first 800000`, at 103fe8ca | Seeds that fail | 0 | 484, **missed**. Of those, [260 are not only late](seeds-of-0.4.md) |
| `crates/sim/planted/run`, at ff54ebb7 | Planted bugs that are not caught | 0 | 0 of 49, after [cases were added](planted-bugs.md) for two that had been missed |

## Building and testing

Each is a single run on 32 cores.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| A release build from nothing | 4 min 15 s, at d5907e19 | 8 min 46 s |
| Running the 2,049 tests, on a busy machine | 10 min | Not timed |
| Processor time for a simulated seed | 1.7 s, or 1.0 s in [a build for sweeps](../seed-cost.md) | 0.66 s |

The build is quicker because [only packages now use one codegen unit](../crates-and-the-test-loop.md), and the code is in more crates. A seed was meant to get cheaper, which was **missed**.
