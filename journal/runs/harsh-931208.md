# The harsh run with seed 931208

`bench chaos --cellular --variant harsh --hubs 10 --seconds 900 --seed 931208` had 461 violations of progress at release 0.2.0. It was run three more times, with debug
builds, on a shared machine with 32 cores. **None passed, and none was on an idle machine.** No value was out of bound in any, and no reading was miscounted.

| Build | Load | Violations | Throttled | Hubs that fell silent | Worst archive lag |
|---|---|---|---|---|---|
| d909853 | 14-140 | 190 of progress, 184 stale too soon | 23% | 25 | 98 s |
| 7439d9a, with the fixes below | 122-277 | 367 of progress, 1 fault without effect | 66% | 53 | 98 s |
| 3434200 | 109-237 | 183 of progress, 17 of hidden staleness | 75% | 46 | 89 s |

**The first run** had two causes, and both are fixed. One answer [just after an election](../bugs/stale-just-after-an-election.md) made 184 of each kind. The examples of the other six are depots
with lost disks that [waited for their neighbours](../replaced/reset-waits-for-absent-depots.md) after a restore.

**The other two** show neither in their examples. Those are depots that were stale for up to 27 s, mostly within seconds of other faults. In the two spells that we read in the second
run's logs, hubs with no fault of their own fell silent again and again, and their depots were moved. That fits a starved machine, but it has not been shown: they were
also throttled three times as much as the first, and that could be a cost of the fixes. The hidden staleness came while a root's clock was wrong, and has not been traced.

All three missed the target of 120 s for the oldest coverage in any row. A row that a reset depot shares with an absent one can miss it for as long as that is away.

## A fourth run, at b309a77

It failed too, with 1,487 violations of progress, one missing alarm and two faults without effect. Hubs were throttled for 46% of the time. The machine's load passed 300 at about 230 s,
and reached 570. Checked again from its record with every example kept, **all the examples of stale depots lie between 180 and 480 s,** as do the other three. There is none in the last 420 s, which had
the same kinds of fault and a load that fell below 50. That points to starvation, but only a run on an idle machine can show it.

**A fourth run,** of a release build of b309a77, had 1,487 violations of progress, one missing alarm and two faults without effect. Those of progress all fell in the five minutes in which the load was
between 200 and 570. [Runs of 240 s on an idle machine](cost-of-the-fixes.md#the-later-fixes), with this seed and the next two, had none.

## Two runs that were traced

These were release builds, on a shared machine with a load of 20 to 130. Each was traced from its record and its nodes' logs.

| Build and run | Violations | Cause |
|---|---|---|
| 4855a74, seed 931208, as above | 1: a depot was stale for 1 ms | The machine's disk. See below |
| 4855a74, seed 931207, `--workload hard --hubs 4` | 85 of progress, all at once | [A hub that woke after a restore](../bugs/paused-hub-passes-off-an-old-minute.md). Fixed |
| 4bab7aa, seed 931209, for 240 s | 62 depots were stale for about 0.1 s | [One stall of the disk held up an election](../bugs/one-stall-holds-up-an-election.md). Fixed |
| 4855a74, seed 931209, for 240 s | None | |

The second and fourth also missed the target for the oldest coverage, with 248 and 142 s against 120.

**Seed 931208.** The leader was wiped, and 0.3 s later the one disk that all nodes share stalled. For the next 4 s none of the 375 depots logged a batch, where they log about 370 a second. No root could save a vote, and one was elected
within half a second of the disk's return. Its first answer showed the depot that had missed the last report as stale, and its next did not. So the roots were not working, and promise 6 did not apply. The checker
knows only of the faults that it makes, and we have not given it an excuse for this. The run therefore counts as failed, and wants a machine with a disk of its own.

**Stale beside a backlog,** with seed 931209, was [the system's fault](../bugs/backlog-after-a-restore.md), and not the checker's.

[Later runs](third-check-of-the-fixes.md#the-harsh-benchmark) followed these fixes. That of bdb117f had no violation.
