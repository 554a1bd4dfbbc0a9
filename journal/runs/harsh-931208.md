# The harsh run with seed 931208

`bench chaos --cellular --variant harsh --hubs 10 --seconds 900 --seed 931208` had 461 violations of progress at release 0.2.0. It was run three more times, with debug
builds, on a shared machine with 32 cores. **None passed, and none was on an idle machine.** No value was out of bound in any, and no reading was miscounted.

| Build | Load | Violations | Throttled | Hubs that fell silent | Worst archive lag |
|---|---|---|---|---|---|
| d909853 | 14-140 | 190 of progress, 184 stale too soon | 23% | 25 | 98 s |
| 7439d9a, with the fixes below | 122-277 | 367 of progress, 1 fault without effect | 66% | 53 | 98 s |
| 3434200 | 109-237 | 183 of progress, 17 of hidden staleness | 75% | 46 | 89 s |

**The first run** had two causes, and both are fixed. One answer [just after an election](../bugs/stale-just-after-an-election.md) made 184 of each kind. The examples of the other six are depots
with lost disks that [waited for their neighbours](../bugs/reset-waits-for-absent-depots.md) after a restore.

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
