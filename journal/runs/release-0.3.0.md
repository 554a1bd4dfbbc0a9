# The benchmarks as release 0.3.0 gave them

This is what BENCHMARKS.md said then, with the targets of that time. [The current one](../../BENCHMARKS.md) keeps only what has been measured since.

Unless a section says otherwise, these figures are from commit 7e2d0ce of release 0.2.0, at Coldway's size: 60,000 sensors, 1,500 depots, 40 hubs and
300 queries, with each node a real process. Depots' links have a round trip of about 150 ms, and lose 1% of their packets each way.
A target is the most that is allowed, and a figure that misses it is marked **missed**.

Each figure is the worst of seeds 501, 502 and 503. Each network ran on a virtual machine with 8 AMD EPYC cores, and kept its data
in memory, so no figure includes the time that a disk takes to sync. Most runs last two to four minutes.
[The journal](release-0.2.0.md) has every run's options and figures, and a comparison with release 0.1.0.
Release 0.3.0 has been [compared with it](cost-of-the-fixes.md#from-020-to-nearly-all-the-fixes) in `calm`, `reparent` and `storm`. It takes up to 29% more memory and 2% more traffic, with the same lag.

| Term | Meaning |
|---|---|
| Recovery | How long after a failure, or the end of an outage, every depot that it affected is current again. |
| Lag | How long after a reading is logged every answer covers it. |
| Share | Traffic into the control room, as a part of what the raw readings would take. *Steady* leaves out the first minute. |
| Uplink | Traffic on one depot's link, both ways, with headers. |
| Waived | The part of the time in which `throttled` excused a depot from being current. |

[The API's reference](../../docs/api.md#how-the-figures-are-defined) defines these exactly, and [the lab's guide](../../docs/lab.md#scenarios) describes each run.
Earlier figures are in [the journal](../README.md).

## Recovery

Each run is `tiertrack-lab bench RUN --hubs 40 --cellular`, unless it names another number of hubs.

| Run | Figure | Target | Measured |
|---|---|---|---|
| `reparent`: a hub is killed | Recovery | 1.2 s | 0.98 s |
| `blackhole`: a hub falls silent | Recovery | 3 s | 1.78 s |
| `blackhole --variant paused` | Recovery | 3 s | 1.97 s |
| `blackhole --variant from-roots` | Recovery | 4 s | 3.25 s |
| `failover`: the leading root is killed | Recovery | 2 s | 1.42 s; but 2.19 s, **missed**, on one of three more seeds |
| `failover --variant paused` | Recovery | 3 s | 2.55 s |
| `failover --variant follower` | Depots moved; lag p99 | 0; 3 s | 0; 2.59 s |
| `storm`: regions return with 20 minutes of readings | Recovery | 2 s | 1.47 s |
| `storm --variant country` | Recovery | 4 s | 5.16 s, **missed** |
| `storm --variant history`: one depot uploads 30 days | Lag p99 of the others | 3 s | 2.59 s |
| `cascade --workload hard`: failures overlap | Recovery | 5 s | 2.72 s |
| `cascade --workload hard --hubs 4` | Recovery | 5 s | 2.85 s |
| `chaos --more-queries 35 --seconds 600` | Lag p99; recovery p99; waived | 3.5 s; 5 s; 1% | 2.66 s; 7.51 s, **missed**; 0% (two seeds, on 16 cores) |
| `chaos --hubs 4 --seconds 600` | Waived | 5% | 0.9% |
| `flood`: the data cannot fit the limit | Oldest coverage | 15 s | 9.14 s |
| `edits`: a query, a token or the fleet changes every 5 s | Lag p99; time to answer; time until a new query is complete | 3 s; 250 ms; 5 s | 2.77 s; 1,046 ms, **missed**; 1.94 s |
| A run that needs under 80% of the limit, beside the same with `--tune limit=100` | Recovery that the limit adds | 1 s | 0.31 s, in `cascade` at 4 and 40 hubs |
| All of these | Violations of a promise | 0 | 1 of progress, **missed**; and 2,184 on too few cores |
| All of these, with the real limit | Share in the worst minute | 2% | 1.72%; and 1.89% on too few cores |

- **`chaos` at 40 hubs needs 16 cores**, so seeds 501 and 502 had that many. Seed 503 ran on 8, which it overloaded: lag p99 was 39 s, recovery p99 78 s,
  and 40% was waived. Its byte counters went unread for up to 21 s, so that run does not prove that the 2% limit was kept.
  On 16 cores nine recoveries in ten took under 2.4 s. The slowest, up to 18 s, were mostly of single depots that had lost their disks.
- **`country`** makes 1,500 handshakes at once on one machine. On 10 cores, after a cut of 40 s in place of 120, it took 3.2 to 3.3 s.
- **The one violation** was in `history`. The depot that uploaded was shown as stale in one answer, which fits [a known limit](../../docs/api.md#the-traffic-limit).
- **The slow change** in `edits` is applying a fleet, since the root reads all 60,000 sensors again. Every other was answered within 185 ms.

## Traffic

These runs also have `--no-archive`. Their lag p99 must be at most 3 s.

| Run | Figure | Target | Measured |
|---|---|---|---|
| `calm` | Steady share, of which headers are 0.21% | 0.28% | 0.290%, **missed** |
| `calm` | Steady uplink | 95 B/s | 97.4 B/s, **missed** |
| `calm --workload hard` | Steady share | 0.49% | 0.470% |
| `thrash`: sensors swing across their thresholds | Steady share | 0.35% | 0.341% |
| `thrash` | Share in the worst minute | 0.7% | 0.833%, **missed** |
| `thrash` | Rebalancing, as a part of reports | 5% | 1.2% |
| `reparent --variant with-depots` | Held row-seconds | 200 | 0 |
| `tiertrack-lab traffic --hard-queries N`, in virtual time | Expensive queries that fit with a lag p99 of 3 s | None | 1,950 on 8 hubs, and not 2,100 |

The worst minute of `thrash` is the network's first. No later one was over 0.36%.
The target for the hard workload is the headers, and two thirds of the rest of [the 0.63% that release 0.1.0 sent](../hard-workload.md).

## The archive

| Run | Figure | Target | Measured |
|---|---|---|---|
| `calm` | Steady uplink, with the archive | 117 B/s | 108.3 B/s |
| `calm --workload hard` | Steady uplink, with the archive | 147 B/s | 117.8 B/s |
| `chaos` | Acknowledged readings that the archive lacks or has wrong | 0 | 0 |
| `tiertrack record` from S3, with a whole hub's month in the archive | Time to export one sensor's month | 5 s | 1.2 s, the slowest of three sensors, over loopback |

## Excursions

| Run | Figure | Target | Measured |
|---|---|---|---|
| `thrash --variant chatter` | From the reading that confirms one to Alertmanager, p99 | 4 s | 2.51 s |
| `calm`, beside `calm --no-rules` | Share that ten rules add | 0.02 points | 0.005 points |
| `chaos` | Excursions that are missing, doubled or moved | 0 | 0, of over 17,000 |

## Rankings, percentiles and sliding rows

Each query is added alone to the hard workload. These runs are in virtual time, with modelled headers, and of one seed.

| Query | Figure | Target | Measured |
|---|---|---|---|
| The 10 warmest of all thermometers, within 0.5 °C | Share that it adds | 0.05 points | 0.049 points |
| The national 95th percentile, within 0.5 °C | Share that it adds | 0.05 points | 0.023 points |
| Seconds out of range by region, over 24 hours sliding by 15 minutes | Share that it adds | 0.05 points | 0.002 points |

## Twenty times Coldway

That is 1.2 million sensors, 30,000 depots, 800 hubs, 1,000 queries and three roots, in the scenario `nation` on [many machines](../../docs/lab.md#many-machines).
Hubs and depots ran on 252 machines of one core, and each root on eight cores. **The figures are from one run of an earlier build:** 3449ff0, with
c52b3a2 and 08790b3 applied. Where a case was tried twice, both figures are given.

| What happens | Figure | Target | Measured |
|---|---|---|---|
| A query is added | Time to answer; depots that turn stale; time until it is complete | 1 s; 0; 10 s | 0.5 and 0.8 s; 0; 4.2 and 5.2 s |
| Every uplink is cut for 60 s | Recovery | 15 s | 27 and 61 s, **missed** |
| A sixth of the hubs is cut off at once | Recovery; lag p99 elsewhere | 6 s; 3 s | 10.9 and 15.4 s, **missed**; 3.1 and 3.4 s, **missed** |
| The leading root is cut off | Recovery | 4 s | 5.3 and 8.7 s, **missed** |
| A root returns with an empty disk | Lag p99 | 3 s | 2.7 s, tried once |
| Nothing fails | The leading root's memory; its cores | 2 GB; 1 | 2.2 to 3.3 GB, **missed**; 1.6, **missed** |
| All of these | Violations of a promise | 0 | 20,568, **missed** |

Every violation was of lateness, and no row or count that was checked was wrong for its coverage. The rows checked were those of 16 queries, and of the two that were added.
[The journal](nation.md#on-256-machines) explains each miss, and [what stops the root](../next-limit.md).

## Under every fault at once

Shortly before release 0.3.0, half an hour of harsh chaos on the hard workload at 40 hubs had no violation, and ingress stayed under 1.9%. But `throttled` waived 29% of the time, recovery p99 was 36 s, and the oldest
coverage was 247 s, which **missed** its target of 120 s. A run at 4 hubs **failed**, and showed a bug of clocks. After its fix that run had no violation, but `throttled` waived 81% of it.
[The journal](last-check-of-the-fixes.md#the-harsh-benchmark) has each.

Release 0.2.0's last long runs all **failed**. None showed a wrong value or a miscount, and ingress stayed under 1.9%. But in the hour at 40 hubs, `throttled`
waived 34% of the time, recovery p99 was 35 s, and promise 6 was broken 7,957 times. [The journal](final-check.md) has each run and each kind of violation.

## In simulation

| Run | Figure | Target | Measured |
|---|---|---|---|
| `tiertrack-lab sim --first 101000000 --seeds 28000`, shortly before release 0.3.0 | Seeds with a violation | 0 in a million | **missed**: [21](../bugs/seeds-not-yet-traced.md#later-seeds) |
| `crates/sim/planted/run`, at 74d9529 | Planted bugs that are not caught in 6,000 seeds | 0 | **missed**: 1 of 25, which hand-written tests catch |
| `tiertrack-lab sim --first 22000000 --seeds 50000`, at 59f8894, before release 0.2.0 | Violations | 0 in a million seeds | **missed**: 58 |
| The same | Seeds excused for a [known limit](../../docs/api.md#known-limits) | 0 | **missed**: 45 |
| `crates/sim/planted/run`, at 0a854d0 | Planted bugs that are not caught | 0 | 0 of 25 |

None of the 58 is a wrong value or a lost reading. In 54 a depot with a path was stale, in one a row stayed held, and in one a depot did not go home. One
went 8% over a limit that had been lowered to 0.6%, and in one a fault took no effect. An earlier sweep of a million seeds found
[wrong answers as rare as one in a million](simulation.md#wrong-rows-and-needless-resets-in-a-million-seeds), which this one is too small to rule out.

## Against Prometheus federation

Both systems ran the hard workload on a machine of 8 cores, on links with no delay or loss, with start-up left out. tiertrack was commit 7e2d0ce, with one
root, its archive and its rules. Prometheus ran at each hub and once on top, and was tuned in its favour. Each figure is from a single run.

| | tiertrack | Prometheus, every 10 s | Federating every 90 s | Every 2 s, on 10 hubs |
|---|---|---|---|---|
| Share | 0.47% | 4.7% | 0.55% | 23% |
| Age of answers, p99 | 2.0 s | 30 s | 105 s | 6.7 s |
| Uplink | 117 B/s | 120 B/s | 120 B/s | 595 B/s |
| Rows that are outside their bound of the truth at that instant | 4.9% | 15% | 26% | 5.9% |
| Rows that are missing while a hub is dead, of 11,098 | 0 | 181 | not run | not run |
| Windows' rows that are still wrong or missing afterwards | 0 | 169 of 736 | not run | not run |

Forty Prometheus servers that scrape every 2 s did not fit on the machine. Prometheus had a recording rule for each query. On the standard workload, rules that
queries share saved it two fifths of its traffic, and it was then nearer the present truth than tiertrack, whose bounds hold over the data that a row covers.
[The journal](../prometheus.md) has the method, and what else can be said against it.
