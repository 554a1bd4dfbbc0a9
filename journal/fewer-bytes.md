# Fewer bytes, and how many queries fit

**Status.** It stands.

**Problem.** The [hard workload](hard-workload.md) cost twice what the standard one did, and
[moving allowances gained nothing](dividing-allowances.md). Every byte saved is room for recoveries and for more queries.

**Choice.** Maxima that are far from the top go up as [ceilings](ceilings.md), and means go up as round numbers. Prediction and the
rebalancer stay as they were.

**What decided it.** With real processes the hard workload fell from 0.600% of raw volume to 0.470%. In virtual time about 1,950
hard queries now fit, where 1,200 did.

## Where the bytes went

A hub's report in steady calm, in bytes, at b315eae (`traffic --hubs 40 --parts`). Headers added 100 to each.

| Workload | In all | Per-depot maxima and minima | Other values over `latest` | Open windows | Ended windows |
|---|---|---|---|---|---|
| Standard | 57 | 29 | 18 | 6 | 1 |
| Hard | 179 | 59 | 87 | 29 | 6 |

We had expected the hard workload's counts to be the expensive part, since a bound of 2 is split among 40 hubs. Adding up the coder's
bits by query showed otherwise. Counts over `latest` took 24 bytes, and means 55, windowed ones included. A mean goes up as a sum
in thousandths, and its last digits were noise that no bound asked for.

Starting costs a hub about 4 KB of first values and 2.5 KB of handshake and acknowledgements, so it sets the worst minute. A
window's end costs about a byte for each cell. In a move, the hub's adoption of one depot takes 15 bytes, but the root's answer
is a sync of 4 to 7 KB, and acknowledging that is ingress too.

## What was tried

Each row is a pair of runs of `traffic` that differ in nothing else, except the first, which also changed the coder.

| Change | Workload | Share without, and with | Kept |
|---|---|---|---|
| A mean's middle on a grid of a third of its width; a window's sum and count guessed from their growth | Hard, 3 hubs | 0.514%, 0.444% | Yes |
| That grid at two thirds, a half or a fifth of the width | Hard, 3 hubs | 0.444%, 0.443%, 0.448% | No better |
| Ceilings and rebalancing, against `split=even` | Standard; hard; 8 hubs | 0.300%, 0.276%; 0.472%, 0.424% | Yes |
| Prediction of windows | Standard; hard; 8 hubs | 0.284%, 0.276%; 0.433%, 0.424% | Yes: it saves 8% of a standard report |
| Transfers of allowance, at both levels | Hard, 20 uneven hubs | 0.431%, 0.436% | Yes: uplink falls from 116.7 to 112.1 bytes/s |
| Transfers that need repay only an eighth as much | The same | 0.436%, 0.439%, and uplink 116.1 | No |
| The root's heartbeat every 11 s and not 8, so that grants of credit mostly stand in for it | Standard, 16 hubs, measured at 12 s | 0.286%, 0.268% | Yes. 13 s would save 0.003 points more than 11 |
| More contexts for which of a depot's maxima moved | Thrash, 6 hubs | 49.0 and 48.9 bytes a report | No |

**So all of the adaptive split's gain at the root comes from ceilings.** Moving allowance between hubs still saves nothing that we
can measure. It stays because the root must divide a shared bound anyway, and fleets with wide bounds on sums may differ.

## Real processes

`bench --cellular --hubs 4`, one run each, of unoptimised builds on a busy machine. None of these had a violation. A first run of `thrash`
was starved of processor time, with a lag p99 of 17 s and 109 violations, whose kinds were not recorded.

| Scenario | Build | Steady share | Worst minute | Steady uplink, bytes/s |
|---|---|---|---|---|
| `calm`, seed 204 | b20d254 | 0.281% | 0.713% | 98.3 |
| The same with `pulse=3` | b20d254 | 0.283% | 0.708% | 90.9 |
| `thrash`, seed 205 | b20d254 | 0.297% | 0.685% | 96.6 |
| `calm --workload hard`, seed 208 | 523ac1b | 0.600% | 1.136% | 124.7 |
| | b20d254 | 0.470% | 0.950% | 115.3 |

**The uplink misses its target of 95 bytes/s.** The kernel's counts show no spare packet: in 4 s there are two reports, one heartbeat
and two bare acknowledgements, which come to about 88 bytes/s. The rest must be resent packets, idle links, and the dials of depots that are
offline. `--tune pulse=3` meets the target, but a depot whose standby hubs have failed with its own then notices 2 s later, so it is
not the default.

## Capacity

![Share and lag against the number of queries](../benchmarks/capacity/share.svg)

Lag p99 stays within 3 s up to 1,200 hard queries at b315eae, and fails at 1,350. Now it holds at 1,950, and fails at 2,100. These are
[runs in virtual time](../benchmarks/capacity/share.gnuplot) on 8 hubs, which lose no packets. The limit grows with the fleet, so the figure
is roughly Coldway's too. At 40 hubs, 1,800 queries gave a share of 1.41% and a lag p99 of 2.15 s; we tried no more. A network that full has no room for a quick recovery.

Reports slow down at about 1.5% and not at the limit of 2%, because part of the limit is kept for dials and for credit in hand.
