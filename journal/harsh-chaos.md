# Harsh chaos asks for half as much again as the limit

**Status.** [The spacing](spacing.md) has since taken away most of that demand.

**Problem.** [A harsh run](rations.md#a-harsh-run-on-the-finished-budget) at 4 hubs waived 93% of its time, where an earlier one had waived 67%. It had 1,021 violations and a minute of 2.06%.
We suspected the new budget. But with the limit lifted, the same seed asks for 155% of it on average and 220% in its worst minute. That was 105% and 160% before quiet depots,
queries with a past, standbys' configs and a rule with `unless` joined the workload. We did not run the old budget on the new workload, since no budget can fit that.

Runs are `bench chaos --cellular --variant harsh --workload hard`, on a machine at a load of 25 to 100. Rehearsals are `rehearse` with the same options. Each was made once.

| Run | Waived | Target | Recovery p50; p99 | Worst minute | Violations |
|---|---|---|---|---|---|
| 4 hubs, 400 s, seed 2: before | 93% | 20% | 38; 180 s | 2.06% | 1,021 |
| after, at c04015dc | 82% | | 35; 189 s | 1.98% | 201 |
| 40 hubs, 240 s, seed 4601, at 5365d4bb: before | 67% | 5%, and a p99 of 10 s | 18; 96 s | 1.85% | 22 |

**All three targets are missed.** They are for 900 s, and short runs are worse, since the start and the first restore fill much of them. No row was wrong, and no reading lost or doubled.

## The violations

| Seen | Cause | Outcome |
|---|---|---|
| 1,012 of progress, all from 450 s | The lab stopped counting bytes when the load ended, at 430 s, and judged answers until 497 s. Ingress read as zero, so nothing was excused | It counts until the close |
| d0036 stale for 8 minutes | Not the flipped bit, and not its adoption. It is one of six depots that upload history, and the restore brings all six backlogs back. With nothing to spare, a hub sends one piece a minute | The contract allows it. The gate on the age of coverage is missed |
| 7 stale too soon, at 0 s | Rigging restarts every root, and the checker was not told | It is |
| A quiet depot stale at 90 s, in two runs of two | Only at a root that had just restarted, and so lacked the last leader's clock. The depot's hub was mute, and could not repeat the confirmation | The leader passes on earlier leaders' clocks |
| A new query's window "never settled" | Its past was still being filled in at the close, as far as its null coverage shows | The close waits for that too, and no longer in all |
| A minute of 2.06% | It ends just after the restore, which meets a full minute. Every hub then dials and acknowledges a sync, and the restored roots at once send configs | They keep a handshake's room for each hub. The next run had 92% of the limit before the restore, and 99% after |

What is left is among the [known issues](../docs/known-issues/stuck-or-late/under-unceasing-faults-a-small-fleets-depots-are-stale-for-minutes.md).

## Where the bytes go

This is a rehearsal of 4 hubs, seed 2, with the limit lifted, before the changes. Figures are parts of the limit.

| Reports on the beat | Hurried reports | Acknowledgements | Adoptions | Handshakes | Presence | Backlogs | The rest |
|---|---|---|---|---|---|---|---|
| 60% | 33% | 19% | 15% | 10% | 9% | 4% | 5% |

In a shorter one, reports took 88%: changed intervals 38, extremes 12, entries 11, events 5, and most of the rest cursors. Four fifths of what hubs acknowledge is places, with their configs.

## What each change gained

| Change | Gain |
|---|---|
| **A sync that names a few members keeps the others' cursors.** Each adoption had made the next report spell out every other member, at 20 bytes each | Reports fell from 316 to 283 kB, with the limit lifted. The rehearsal's queries got a shorter past at the same time |
| An event that repeats the last one is a flag | Reports and pieces fell from 314 to 297 kB |
| A cursor's step of unusual length is coded by seconds | From 314 to 309 kB. It is meant for throttled reports, where it was not measured alone |
| Handshakes are repaid ahead of rations. Hubs had gone without a root for 20 s, and lost their depots | Stale 60% became 59%, which is noise, and the first alert's p99 of 78 s became 44. Handshakes rose by a sixth |
| A throttled hub makes no report between beats | Stale 59% became 53%, when that applied from 80% of the limit. It now applies only after a missed beat, so that the hub is named for the wait. That was not measured alone, and has no test of its own |
| Standbys' configs wait for edits to pause, unless the minute is nearly empty | Not measured alone. A round costs about 7 kB of acknowledgements, and each edit caused one |
| All together, 400 s, seeds 1 to 3 | Waived 100, 99 and 98% became 99, 90 and 98. Stale 65, 53 and 74% became 57, 52 and 70 |

Two more were built and dropped: no moves home while the budget is short, and leaving a failed hub's depots to wait 10 s for it. Together they took stale from 48 and 52% to 52 and 49%.

**A wrong step.** Repaying handshakes first stopped reports after a run of restores, which `many_restores_in_a_row_leave_no_depot_stale_with_the_limit_out_of_use` caught. After a restore they wait for the surplus again.

## The floor

Only 87% of the limit can be granted. With no fault, reports on the beat take about 58% at 4 hubs, in the last 15 s of the rehearsal. Handshakes, adoptions and presence follow from the faults, and take 34%.
That is 92% with no hurried report, acknowledgement or backlog at all. So while every beat is reported and a failed hub's depots move, some hub must wait nearly all the time.
Reports every 4 s would take about 30%, but the contract calls that throttled too. The target needs under half of today's demand, which no coding of it will give.

Faults of hubs are rarer for each hub in a larger fleet, but each root's fault and each edit costs every hub the same. A rehearsal of 12 hubs waives 75%, and is stale 20% of the time. Demand at 40 was not measured.

**Next,** in order of size: send a moving depot's config as a difference; let a cohort move whole though its quiet members come later, each of which now costs 430 bytes;
and take no depot from a hub whose report is held, which voids 2 to 4% of the limit.

## Two regressions in the simulator

- **Readings were slow to be passed on.** A throttled hub's link is free only just before a report, and the relay looked just after. It now looks before as well.
- **A restore just after a backlog takes a minute to 79%.** The minute is at 71% when the count begins, and then grows only at the rate of routine reports, until the network's start drops out of it.
  So the budget wastes nothing there. The case stays an expected failure, and now also holds the minute under 80%.
