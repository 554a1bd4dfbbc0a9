# The last independent check of release 0.2.0

Someone who wrote none of the product listed its promises from the contract and the documents, attacked it where no test looked, and
recorded runs under faults. Each run below was made once. That person also wrote the four fixes, so only the lab's checker has judged them.

## Two half-hours at 7e2d0ce: both failed

Both had the hard workload, cellular links and new seeds, on virtual machines that ran nothing else. One product fix, 59f8894, came later.

| | `chaos --variant harsh --hubs 4`, seed 820632, on 4 cores | `chaos`, 40 hubs on 50 machines, seed 820631 |
|---|---|---|
| Readings; those found in the archive | 11,958,976; 11,873,111 | 106,503,933; 106,260,883 |
| Rows compared with SQLite; answers; excursions | 356,165; 25,448; 2,285 | 1,605,616; 26,549; 22,613 |
| Faults; those that took no effect | 1,198 of 16 kinds; none | 3,483 of 12 kinds; none |
| Violations of counts, of going backward, of excursions or of the archive | 0 | 0 |
| Values out of bound | 0 | 202 as first judged, and 0 once the checker was corrected |
| Promise 6 | **1**: a root that had restarted was silent for 10.4 s | **252**, at the close, where a machine had been lost |
| Alarms that never came | **7**: for 6 of 24 copies, and 1 of 4 outages of the archive | Not checked |
| `covered_to` or `stale_sources` of a row that its root had stopped showing | **213** | **1,770** |
| Share: mean, and the ceiling of any minute | 1.61%, 1.85% | 1.35%, 1.75% |
| Time in which `throttled` waived promise 6 | **82%** | **8.6%**, against 1% |
| Lag p99; recovery p99 | 23 s; 45 s | **9.0 s**, against 3.5; **44 s**, against 5 |
| Oldest coverage, against 120 s | **232 s** | 75 s |

Readings that are missing from the archive were excused by a lost disk or a trim. The four hubs also missed the target on how much a throttled hub sends: 18% of its part, against 25%.

- **The hard workload does not fit the limit under this many faults.** At four hubs it was throttled in 87% of answers, so promise 6 was hardly tested. The 232 s were a depot
  that lost its disk just after a restore, and waited for the rest of its old cohort to be moved. At 40 hubs, every slow recovery but one came in the
  last four minutes, after all three roots and then a machine of four hubs lost power. The cause is that moves and syncs are paid for from the same budget as reports. We would try
  widening the dearest queries' intervals while the budget is short, and holding those rows, so that cursors and moves go first.
- **A copy is proved by the real depot's reports,** which throttling holds back for longer than the copy ran. That is a [known limit](../../docs/api.md#the-traffic-limit). The missed alarm for the archive was not traced.
- **The rows that had stopped being shown** are, as far as the kept examples show, the checker's mistake. In each run a root's clock went back across the start of a window, by 1.5 s and by 5 s, and every example
  lies between that step and the window's second start. A stream names such a window in `dropped_windows`, which the checker ignored. It now drops them. Answers are judged as they are
  recorded, so that could not be confirmed on these records, and neither run was repeated. A screen that ignores `dropped_windows` would show those rows frozen for as long.
- **One machine of 43 depots was lost for good,** about 15 s before the load ended, and its record with it. So the second half of promise 6 was not checked on 50 machines, and 252 rows
  never settled; the one example kept is a window that waits for those depots.
  The checker infers a lost record from the seed, and did not know that six of those depots had lost their disks, which restarts `elapsed`. That made 202 rows seem out of bound,
  by 1 s in those that we read. It now follows their `reset_at`, and the same records were judged again.

### The faults on 50 machines

There were three roots of 2 cores, ten machines of four hubs, 35 of depots, one that fed the depots which were to lose power, and a watcher that also served the archive by `rclone serve s3`.
The roots, one machine of hubs and four of depots had their faults from outside, and the rest had the seed's. Packets were of 1,500 bytes.

| From outside | Roots | Machines of hubs | Machines of depots | Proof |
|---|---|---|---|---|
| Power loss | 17, of which 9 were all three at once | 4 | 23 | No process survived, and lines that had not been synced were gone |
| The same, and an empty disk | 3 | | | And the folder was gone |
| The machine's clock stepped, by 5 s to a day | 8 | 1 | 8 | The node's metric showed that error |
| A start in 1970, or 1 to 10 years out | 2 | 1 | 4 | The same |
| A pause | 3 | 1 | 1 | The kernel showed every process as stopped |
| The leader cut off, both ways or one | 3 | | | Its packets were counted as dropped |

No node died by itself, and the largest root had reached 310 MB since its last start. The machines were not rebooted, and the archive was never taken away. A rehearsal on three hubs in network namespaces, with no real
power loss or clock step, had no violation. It showed that `check --ingress` always missed the target on unmetered roots, which is fixed.

## One hour at 59f8894: failed

This was `bench chaos --cellular --variant harsh --workload hard --hubs 40 --seconds 3600 --seed 720531`, made once, after the last change to the product. It had 22 cores
of a machine whose other 10 were busy, and its data in memory. Its checker was from before the two corrections above.

It checked 218,048,405 readings, 1,576,425 rows and 46,014 excursions, under 5,889 faults of 16 kinds. No value was out of bound, nothing was miscounted or moved backward,
and no excursion or archived reading was wrong. Share was 1.47% on average and at most 1.84%. But `throttled` waived 34% of the time, lag p99 was 8.1 s, recovery p99 35 s,
and the oldest coverage 218 s. There were 12,132 violations. Only the first few of each kind are kept, and none has been traced to the end.

| Kind | Count | What the examples show |
|---|---|---|
| Promise 6 | 7,957 | Depots stale while another's backlog was being sent, and a depot with a lost disk stale for 200 s with nothing throttled |
| `since` | 3,563 | One query started an hour late. It was added seconds after a root's clock had been stepped an hour ahead |
| `stale_sources` | 603 | Rows of a window that had not yet begun, which fits the checker's mistake with `dropped_windows` |
| Alarms | 6 | No alarm for 6 of 46 copies |
| Faults with no effect | 2 | A process was still there just after it was killed |
| Promise 8 | 1 | A current depot was archived 156 s behind, against 120 |

## Operators' mistakes, and two features together

A throwaway client drove `tiertrack up` with 3 roots, 3 hubs and 4 depots through 34 scripted cases, at 0cd2ce0. It compared every receipt with each sensor's
count, sum, last value, excursions and record in the archive, and watched for anything moving backward.

| Case | Outcome |
|---|---|
| A backup is restored to one root while the other two run | **Two groups answered, and nothing said so.** `version` and coverage went back at the restored root for as long as we watched. Fixed: it refuses, and says what to do |
| The same, with the others stopped and then started on their old disks | **They joined the restored root, old state and all,** because a member that had just started took itself for a newcomer. Fixed |
| Two depots are started on each other's disks | **Each took it for a lost disk.** What was not yet archived never was, and `readings` counted eight that no row had. Fixed: a depot does not start on another's folder |
| A restore forgets a relabel or a move, and the fleet is not applied again | What those sensors logged meanwhile never counts, and is not listed as `lost`. The guide said so only of new sensors, and now says it of these |
| A depot comes back as an old copy, and the roots are then restored to before the copy was made | Counts are right, but `reset_at` is forgotten. Not fixed |
| An older backup is restored, and then a newer one that has a relabel | Counts are right, but two excursions on either side of the gap are listed as one. Not fixed |
| Roots' disks are swapped; a root runs twice, or loses its `--peer` options; a hub runs twice, or without `--archive`; the wrong fleet is applied and taken back; hubs are misspelt; six operators apply fleets at once; an offline depot is retired and brought back; a sensor moves there and back; a depot's files are deleted one by one, or all while it runs; restores meet wiped disks and retirements | As documented |
| 24 awkward sensor names; 3,820 requests with extreme times, bounds and constants; 300,000 readings of ±10⁹, some from the year 2000 | No 5xx, no panic and no held row. Only the ordinary sensors' values were compared |

## Harsh chaos on four hubs, before the last fixes

These are `bench chaos --cellular --variant harsh --workload hard --hubs 4`, on a machine with a load of about 100, so their lateness means little.

| Commit | Seed | Length | Outcome |
|---|---|---|---|
| 0cd2ce0 | 610417 | 780 s | **Failed**, with 874 violations. A copy took a throttled depot's place, and acknowledged readings were lost ([fixed](../replaced/copied-depots.md)). An old copy lost 363 more (below). Four copies, and one outage of the archive, raised no alarm |
| 0cd2ce0 | 610418 | 780 s | **Failed**, with 2,017. A root that booted 5 s fast stayed so after its clock was corrected, which explains 1,991 ([fixed](../../docs/operations.md#clocks)). Four copies raised no alarm. 21 depots were stale under a hub that was not named, and one too soon; those were not traced |
| 9962837 | 610417 | 780 s | **Failed**, with 145. The copy stayed out. The old copy lost readings again, and five alarms were missed again. Three violations were our own doing: a hang-up from our shell killed a paused depot |
| 9962837 | 610419 | 280 s | Void: the same hang-up killed a depot, and the lab stopped |

**An old copy of a log that had run ahead loses readings, and this is not fixed.** A wrong clock had put one depot's log over a minute ahead. It
came back as a copy from 20 s before, and acknowledged 11 s of new readings before it reached a hub. Their log times were earlier than its `covered_to`, so counting
them would have changed what "covered to" had already meant. We would try making a depot whose clock is behind its log wait for a welcome, for a few seconds,
before it takes readings. That helps only if it has a link, and only if the copy was made after the log ran ahead. Logging those readings again, above the floor, would cover every case.

## The changed tests

We read the changes to the simulation's judges since 0cd2ce0. Those for held rows, resets and a new rule's excursions are stricter, and that for retired
sensors is as strict. One narrows what is tried: no windowed query is added while the root's clock is over 9.5 s behind and some log has been trimmed. The product
refuses that only at 12 hours, in the same proportion to what its depots keep, so the simulation no longer exercises the edge.
