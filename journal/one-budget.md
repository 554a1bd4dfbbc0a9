# One budget, kept at the root

**Status.** It stands, as amended by [rations](rations.md). [Bugs since](bugs/by-decision.md#one-budget).

[Rations](rations.md) have since replaced the spacing of grants.

**Problem.** At 523ac1b each hub kept its own part of the traffic limit, and fourteen more mechanisms moved budget between the
parts. A hub that took in a dead neighbour's depots ran out while the network used a third of the limit. With 4 hubs and overlapping
failures, recovery took 18 to 46 s, and with the limit lifted it took 3 to 6.

**Choice.** The replicated state holds one sliding minute for the whole network. Each hub is granted credit for a few reports
ahead, and asks for more if a message is larger. Three mechanisms are left: the minute with its credit, the spacing of grants under
overload, and a token bucket for each hub's dials. Work that can wait goes ahead only while under 65% is in use.

**What decided it.** Runs with `--cellular --seed 101`. The loser is 523ac1b, run with `--program` on the same faults.

| Run | 523ac1b | First build of this design |
|---|---|---|
| `cascade --workload hard --hubs 4`: recovery; lag p99; waived | 17.96 s; 8.8 s; 19% | 2.36 s; 2.6 s; none |
| `chaos --hubs 4 --seconds 200`: lag p99; waived | 3.3 s; 10% | 2.6 s; none |
| The same: worst recovery | 4.1 s | 9.1 s, a restarted depot that was taken for a copy |
| `flood --hubs 40`: oldest coverage | 20.8 s | 14.3 s |

The finished design, 7e2d0ce, later [took turns with 523ac1b](runs/release-0.2.0.md#against-release-010-in-turn) on three seeds of `chaos --hubs 4 --seconds 240`.

| Figure | 523ac1b | 7e2d0ce |
|---|---|---|
| Waived, % | 1.3, 27.4, 5.2 | 0, 0, 0 |
| Lag p99, s | 2.78, 11.62, 2.97 | 2.68, 3.44, 2.71 |
| Worst recovery, s | 4.67, 14.26, 3.91 | 4.51, 7.12, 8.19 |
| Steady share, % | 0.91, 1.14, 1.05 | 1.07, 1.35, 1.13 |

So it no longer throttles in those runs, but it sends more under chaos, and on one seed its worst recovery took twice as long. Lifting the limit
shortened the worst recovery of `cascade` by at most 0.31 s, on three seeds each at 4 and 40 hubs.

## The options

**Keep the accounts, and refund faster.** That was our earlier approach, and each refund needed a rule of its own.

**A token bucket at the root.** The limit is on every minute, so a bucket's depth and its rate must add up to it. A depth that pays
for a recovery leaves a rate that cannot carry the hard workload. The sliding minute allows both.

**Grant whatever is left, or space the grants.** Without spacing, a flood spends the minute in 15 s and starves for 45. So the
root works out the greatest rate that it can keep up as old bytes expire, and spaces each hub's reports to it.

**Dials on credit.** A hub that has no root cannot be granted anything. So a tenth of the limit is kept for dials, and the bucket
is refilled once a root has counted the handshake.

**Estimate bytes, or ask the kernel.** Hubs and the root must agree on credit, so that uses an estimate. But it charges every
message and every acknowledgement for a packet of its own, and under load most share one. Hubs were throttled at 75 to 79% of the
limit while the budget said 87%. The minute is now corrected from `TCP_INFO`. On the same seeds the worst minute rose from 1.49 to
1.83%, and 138 and 185 violations of the promise of progress went to none.

## Wrong guesses

- **"Generous credit is free."** A hub had a twelfth of its minute in hand. When its link failed, that had to be taken as spent, and
  again for its standby link. Three failures among four hubs wrote off a tenth of the limit.
- **"The budget is replicated, so it outlasts anything."** It did not outlast a restore from a backup. The roots forgot the last
  minute and went to 2.1%, and at the same time were throttled by the minute in which the backup was made. Hubs are now told the
  usage in each heartbeat, and give it back to restored roots.
- **"Refund a dial when its link becomes active."** A standby link then emptied the bucket, and a hub waited 20 s after two failures
  of roots. It was the old design's stranded budget again, in the one account that was left.
- **"Two large reports are an overload."** They are also what follows every storm. Only reports on the beat count now.
- **"Never slow a hub while the limit is not in use."** The minute then ran out, and reports stopped for 11 s. Hubs may be slowed
  to one report in 5 s beforehand, which makes no depot stale.
- **"A hub with no credit is throttled."** Near the limit a hub is topped up just before each beat and is never late, but was named
  for half of the time.

## What it still gets wrong

`chaos --hubs 4` keeps ingress at 65 to 70% of the limit. By message, that is 44% reports, 16% acknowledgements, 12% handshakes, 9% presence,
8% adoptions and the rest small. Two failures close together then reach the 82% at which credit stops. If the oldest part of the minute was quiet,
little expires, and *every* hub stops for 10 to 20 s, though routine reports need only a fifth of the limit.

The cause is that a hub holds one encoded message until it can pay, and nothing overtakes it. So the root cannot prefer routine reports to
the traffic of a recovery: refusing an adoption silences that hub's other depots too. Handshakes also count twice for a while, once in the reserve
for dials and once when they are entered.

We would keep back one routine report for each hub in every 5 s until the burst expires, and let a hub learn a message's price before it encodes it,
so that one which must wait blocks nothing. We have not built that. Lending out the reserve for dials would be simpler, but a restarted hub
has a full bucket that the root cannot see, and the limit is a gate while this is lateness.

A backlog now [leaves room for the routine reports that will follow it](bugs/stale-seeds.md). The traffic of a recovery still does not.
