# The second check of the fixes, and the testers' runs

This follows [the first check](check-of-the-fixes.md), with the same recorder, judge and list of promises. The machine was shared, and "load" is its load average, on 32 cores.
Testers who had written none of the code also attacked the real programs with checkers of their own.

## The recorder and judge, with no fault skipped

The records of some earlier runs, with seeds from 280000 to 284101, were lost with their machine. From our notes: 284000 broke P1 and P10 after [a restart of the roots](../bugs/copy-gets-in-after-the-roots-restart.md),
284001 to 284004 broke only P72, 284101 and four seeds from 281004 broke P55, and 281004, 283002 and 283003 had rows out of bound that were not traced.

| Seed | Commit | Load | Broken | Cause |
|---|---|---|---|---|
| 290000, 400 s | b309a77 | to 540 | P7, P12, P72 | P7 and P12 fall where the machine was starved, and were not traced |
| 290001 | b309a77 | to 390 | P72 | |
| 290002 | b309a77 | to 390 | P7, P72 | Stale for 3 s after a double fault. Not fully traced |
| 290003 | b309a77 | to 540 | P7, P9, P27 | Starved. P9 is the judge's mistake about a relabel |
| 290004 | b309a77 | to 540 | P7, P72 | Starved |
| 290005, 290007 | 8fae0d3 | 75 to 120 | P72 | |
| 290006, 290008 | 8fae0d3 | 50 to 60 | P1, P2, P9, P10, P34, P41, P72, and P39 in the first | A displaced depot: see below |
| 290010 | 343f34c | 50 to 100 | P1, P2, P4, P9, P10, P34, P39, P41 | The same |
| 290000 again, 400 s | 343f34c | 50 to 130 | P1, P7, P12, P72 | [A depot was shut out for an hour](../bugs/original-shut-out-for-an-hour.md) |
| 290009 | 44b8242 | 75 to 95 | P72 | |
| 290011, and 290003 again | 4e40369 | 65 to 125 | P72 | |
| 290012, 290013 | f6deeeb | 60 to 120 | P72 | |

**P72 is broken in nearly every run.** It wants a new rule's `since` within 1.5 s of its request, and [that would be untrue](../replaced/rule-begins-in-covered-time.md) while a log that is ahead cannot be asked.

**The judge cannot follow a displaced depot** whose readings are logged again between those that its copy counted. With that mended in a copy of it, those three runs break only P72 and P71:
an excursion is cut where another disk took over, which the documents say and the list of promises does not.

Developers made further runs with chosen faults: seeds 771, 772, 291000 to 291004 and 292000 to 292006. They showed the same things, and P7 under a load near 300. They also showed P55, which was the
judge's mistake in the five cases that were traced: it does not expect restored roots to be told of two lost disks in turn.

## The first testers

| Part | Runs | Bugs |
|---|---|---|
| The core | The runs above, and 26 seeds of random queries, moves, retirements, rules and restores against SQLite. 18 held. The rest were starved, the checker's mistakes, or held rows. Not every mismatch of one seed was traced | 4 |
| Clients and connectors | 78, among them random SQL over four ways of sending, 63,000 MQTT messages without times under kills, and paging through failovers | 16 |
| The operator's tools | 83 seeds of random operations under load, and the guides followed as written | 14 |

Most of those 34 took only plain use or one fault. Each is in [the journal of bugs](../bugs/README.md), and those that are still open are among the README's known issues.
They did not try S3 archives, the Debian packages, clusters of Alertmanagers, MQTT over TLS, delay on links, or Coldway's size.

## Testers of the fixes

New testers then read each batch of fixes and attacked it on the real programs. They found 29 more bugs, and the next run of the check found two, one of them among those 29.
At least five had been caused by a fix. Three counted readings twice after damage or a restore, and one after an upgrade. One fix [was undone](../bugs/column-came-back-with-other-texts.md).
Several of their random runs failed with readings that were missing after damage, and listed in `lost`. Not all of those were traced.

## The check after those fixes

| Seeds | Commit | Broken, beside P72 |
|---|---|---|
| 293100 to 293103 | 94a9661 | 293101: P1 and P7, since a fix had let [a depot be shut out](../bugs/original-shut-out-for-an-hour.md) again |
| 293200, with two kinds of fault | 94a9661 | P55: a report that reached only the hub hid a lost disk. P72 held |
| 293104 to 293107 | 5419670 | |
| 293108 to 293111 | a16fda4 | 293109: P7 for under 2 s, at a load of 288 |
| 293112 to 293115 | b5aca60 | 293114: P2, P9, P34 and P39, from an error of 1 ms in the judge |
| 293116 to 293120 | b88c546 | |
| 293000 to 293007 | 15f1499 | 293007: P2 for 5 s. A restore undid a quiet sensor's relabel, and it left `latest` while `silent` still gave its time |

In the last eight nothing was lost, counted twice or wrongly stale. **None held in full,** since each broke P72. Three later fixes, to a log's recovery, to marks from 0.2.0 and to MQTT, are not in them.

Of the 78 scripts that show the bugs of 0.2.0, 75 pass at 65e1930. One shows the known issue of a root that reboots while another is down. Two cannot run as written, and pass once adapted: one's
Alertmanager has no timers, and the other fills a disk only once.

Seeds 294000 to 294003 were then run on bf0e8a8, which has those three fixes. Each broke P72. 294003 also broke P9, for a run that a relabel had cut, which looks like the judge's mistake. The tester of those fixes found
two more bugs, which are open: [a loss that is not listed](../bugs/damage-from-a-covered-seal.md), and [an old mapping that overrules a new one](../replaced/old-mapping-overrules-a-new-one.md).
