# The last check of the fixes, and the testers' runs

This follows [the third](third-check-of-the-fixes.md), with the same recorder, judge and list of promises. The machine was shared, with a load of 20 to 200 on 32 cores. Builds and simulations had the lowest priority.
The last change to the product was 60dfddf. The one before it was 0abb658.

## The recorder and judge, with no fault skipped

| Seeds | Commit | Held in full | Broken |
|---|---|---|---|
| 300000 to 300007 | 6935af4 | | P72 |
| 300008, 300009 | 68cde83 | 300008 | P72 |
| 301000 to 301003 | 5043ceb | | P72 in three. 301001 broke P2 and P36, and P2 and P72 when it was run again to trace that |
| 301000 to 301002, to compare | 6935af4 | 301002 | P72. Three more runs of 301001, of 40 s, broke P2 |
| 302000 to 302007, and 302008 for 400 s | 0abb658 | 302003 | P72 |
| 303000 to 303003 | 60dfddf, after the last fix | | P72 |

**P72 is broken in most runs.** In the nine on 0abb658, each late `since` was traced to [a log that was ahead](../replaced/rule-begins-in-covered-time.md), at a depot that was away or throttled.
In 301001 a restore [undid a quiet sensor's relabel](../replaced/restore-undoes-a-quiet-sensors-relabel.md), so it left `latest` and had no `previous` for 4 s. Both are known issues. No run lost a reading or counted one twice.

Of the 78 scripts that show the bugs of 0.2.0, 75 pass at 0abb658. The other three are as before: one shows a known issue, and two pass only when adapted.

A tester checked other promises on 6935af4 with checkers of their own, but not P54, P62, P64, P79, P87, P91 to P96 or P98. Three runs had a few seconds of lateness that was not traced.
Two loaded networks were upgraded from 0.2.0 to 0abb658, and then restored from 0.2.0's backup. All 76,080 readings counted once. The README's demo works from a fresh clone of 60dfddf.

## The testers

| Testers | Found | Of those, caused or widened by a fix since 74d9529 |
|---|---|---|
| The core | 7 | |
| Clients and connectors | 8 | |
| The operator's tools | 11 | |
| Nine who read each batch of fixes, and attacked it | 34 | 25 |

Each is in [the journal of bugs](../bugs/README.md), and those that are open are among the README's known issues. **The last tester still found bugs.** No tester attacked 60dfddf.
Two fixes were undone, since they did more harm than their bugs: [a witness at depots](../bugs/copy-with-all-that-was-reported.md), and one that spared an export a needless warning.

These fixes were kept though each has left a case worse than it was at 74d9529, since their own bugs seemed worse or likelier:

- [A moved sensor's readings count at one depot](../replaced/move-on-a-shared-broker.md). Some good MQTT readings are rejected for that, with an alarm.
- A backup brings back more readings. The reset that this takes can cut a run, or be for nothing.
- [The roots settle a tie between clocks at boot](../replaced/hub-whose-clock-stood-still.md). They can choose the wrong one.
- A rule ends no earlier than it should in a log that leapt ahead, and so can end late.
- [A label that cannot be known is not made up](../replaced/column-dropped-before-a-depots-upgrade.md). Some readings that would have counted rightly are listed as `lost`.

## The harsh benchmark

These are `bench chaos --cellular --variant harsh --workload hard`, with their files in memory. They had the highest priority, but the machine was not idle.

| Commit and run | Result |
|---|---|
| 7e1eb0f, seed 941301, 40 hubs, 1,800 s | **No violation,** in 110 million readings, 1.6 million rows and 23,207 excursions. It missed the target for the oldest coverage, with 247 s against 120. `throttled` waived 29% of the time, recovery p99 was 36 s, and the worst minute's share 1.87% |
| 7e1eb0f, seed 941302, 4 hubs, 900 s | **Failed** after 730 s, and so was not judged. [A new leader took the network three years back](../replaced/two-wrong-clocks-after-an-election.md) |
| 60dfddf, the same again, after that fix | No violation, though that root led again with the same wrong clock. It missed two targets: the oldest coverage was 174 s, and a hub was once `throttled` with only 15% of the limit in use, which was not traced. `throttled` waived 81% of the time |

## Simulation

| Commit | Seeds | Failed |
|---|---|---|
| 5043ceb to 7e1eb0f | 28,000 from 101000000 | [21, none of them fixed](../bugs/seeds-not-yet-traced.md#later-seeds) |
| 60dfddf | 8,000 from 77100000 | 1, in which a rule moves wrongly |
| 60dfddf | 16,000 from 102000000 | 12. In one the archive lacks a reading. None counts one twice, or has a row out of bound |

The 2,000 seeds passed after each batch. A run of 100,000 new seeds was not made. [The planted bugs](../simulation.md#planted-bugs) were run at 74d9529, and one of the 25 was missed.

## Tests, judges and costs

[Second readers](review-of-changed-tests.md) went through the changes to tests up to 0abb658. [The costs](cost-of-the-fixes.md#from-020-to-nearly-all-the-fixes) were measured at 74d9529, and not after.
