# The third check of the fixes, and the testers' runs

This follows [the second](second-check-of-the-fixes.md), with the same recorder, judge and list of promises. The machine was shared, with a load of 20 to 150 on 32 cores. Builds and simulations had the lowest priority.

## The recorder and judge, with no fault skipped

| Seeds | Commit | Held in full | Broken |
|---|---|---|---|
| 295000 (400 s) to 295011 | 4855a74 | 295004 | P72. 295006 also broke P2, P34 and P39 for half a second |
| 295012 to 295014 | 1f3f4bf | | P72 |
| 296004 to 296007 | About 7f2515a | | P72 |
| 298000 to 298007 | f66ce5f | | P72. 298007 also broke P2 and P34 |
| 299000 to 299007 | bdb117f | 299001, 299007 | P72 |
| 299100 to 299107 | 6935af4, after the last fix | 299101, 299102, 299105 | P72 |
| 297000, with chosen faults | d746b02 | It held | |

**P72 is still broken in most runs.** In the eight on f66ce5f each late `since` was traced to [a log that was ahead](../replaced/rule-begins-in-covered-time.md), at a depot that was away, being reset or throttled.
The breaches of P2, P34 and P39 are the judge's: it takes an old copy's readings to be logged again 1 ms after `reset_at`, and they are logged 2 ms after it. With that changed in a copy of the judge, 298007 broke only P72.

A tester checked the other promises on 4855a74 with checkers of their own: 19 runs with power cuts, full disks, damage, MQTT and Alertmanager, and 192 of counting each reading once. Of the 98 promises, 12 were broken:
P1, P2, P5, P9, P39, P52, P60, P69, P70, P71, P72 and P74. P52 was one drill-down that took 7.8 s, and could not be repeated. One `silent` alarm was 6 s late across faults of roots, and was not traced. P92 and P93 were barely tried.

Of the 78 scripts that show the bugs of 0.2.0, 75 pass at bdb117f. The other three are as before.

## The testers

| Testers | Found | Of those, caused by a fix since 4855a74 |
|---|---|---|
| The core | 5 | |
| Clients and connectors | 12 | |
| The operator's tools | 9 | |
| Seven who read each batch of fixes, and attacked it | 37 | 12 |

Each is in [the journal of bugs](../bugs/README.md), and those that are open are among the README's known issues. Two fixes were undone, since they did more harm than their bugs:
[one to a quiet sensor's relabel](../replaced/restore-undoes-a-quiet-sensors-relabel.md), and one that held MQTT messages back to put them in order. Four flagged runs of one tester look like their checker's mistakes or a known issue, and were not traced.
No tester has attacked the commits after bdb117f, nor aimed at its last three fixes. The fixes for small corrections of the time, for tallies that are cut short and for the minute before a restore were only read.

## The harsh benchmark

[Earlier runs](harsh-931208.md) are written up apart. These took 900 s. The first two kept their files in memory, so that no stall of the shared disk could stop every node.

| Commit and run | Violations | Cause |
|---|---|---|
| 920ade4, 931208, 10 hubs | 2 trims without effect | See below. There was none of progress |
| 920ade4, 931207, 4 hubs, `hard` | 2 trims without effect, 23 of `lost`, 1 of `alarm`. The oldest coverage was 150 s | See below |
| bdb117f, 931208, 10 hubs, on disk | None | |

**The trims.** Both runs began 35 s before a whole hour. By reading, the quick search for a time to trim to then steps back from the new hour, past all the history that was uploaded in a moment. The trim is only put off,
but the lab counts on it. Runs of 130 s at another time trimmed, with 4855a74 and bdb117f, on disk and in memory. It was [the depot's fault, and is fixed](../bugs/history-not-trimmed-after-the-hour.md).

**`lost`** was the checker's mistake. It demanded a range in `lost` for every reading that an old copy is sent again. This depot had a [tally](../bugs/readings-between-a-copys.md) that named all 228 as counted,
so none was in doubt, and its count was exact. The checker now asks no listing of a repeat that a tally can have named: one with the sensor, time and value of a covered reading, among the first 20,000 after
a restart around which coverage stood still for 5 s, or the depot's clock was wrong. A listed range must still hold every other repeat, and begin and end at one. Three tests in `checker/harsh.rs` hold it to that.

**The alarm** was not traced. The archive was away for 160 s, the alarm needs 150 s, and the roots were restored in between.

## Simulation

| Commit | Seeds | Failed |
|---|---|---|
| 4855a74 | 8,000 from 77100000 | 4. Two were stale depots, and two were the simulator's mistakes about a rule's end. All are mended |
| 920ade4 | The same | 1: 77105461 has a stale depot, and is not traced |
| bdb117f | 20,000 from 99300000 | [19, which are not traced](../bugs/seeds-not-yet-traced.md) |

The 2,000 seeds were run after each batch. Two changes made one fail: [seed 755](../bugs/called-home-one-after-another.md) and [seed 51](../bugs/retired-while-away.md). Both causes are fixed.

## Tests and judges

A second reader went through the changes to tests up to d8a780e, restored three that had become looser, and narrowed four of the simulator's excuses. That showed one more bug, of a new depot with a full disk.
They accepted, with a doubt, that [a disk that was lost before a rule](../replaced/rule-begins-in-covered-time.md#a-lost-disk-no-longer-moves-since) no longer moves its `since`: a check that went by log time alone would object.
Later changes to tests have had no second reader.

## What the fixes cost

`tiertrack-lab traffic --hubs 2 --warm-up 600 --seconds 900` gives the same share and uplink for 4855a74 and bdb117f: 0.260% and 87.9 B/s, and 0.407% and 94.4 B/s with the hard workload.
Memory and writes to disk were not measured. Each bug's entry has its estimate.
