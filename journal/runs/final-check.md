# The last independent check of release 0.2.0

Someone who wrote none of the product listed its promises from the contract and the documents, attacked it where no test looked, and
recorded runs under faults. Each run below was made once. That person also wrote the four fixes, so only the lab's checker has judged them.

RESULTS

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
| 0cd2ce0 | 610417 | 780 s | **Failed**, with 874 violations. A copy took a throttled depot's place, and acknowledged readings were lost ([fixed](../copied-depots.md)). An old copy lost 363 more (below). Four copies, and one outage of the archive, raised no alarm |
| 0cd2ce0 | 610418 | 780 s | **Failed**, with 2,017. A root that booted 5 s fast stayed so after its clock was corrected, which explains 1,991 ([fixed](../../docs/operations.md#clocks)). Four copies raised no alarm. 21 depots were stale under a hub that was not named, and one too soon; those were not traced |
| 9962837 | 610417 | 780 s | **Failed**, with 145. The copy stayed out. The old copy lost readings again, and five alarms were missed again. Three violations were our own doing: a hang-up from our shell killed a paused depot |
| 9962837 | 610419 | 280 s | Void: the same hang-up killed a depot, and the lab stopped |

**An old copy of a log that had run ahead loses readings, and this is not fixed.** A wrong clock had put one depot's log over a minute ahead. It
came back as a copy from 20 s before, and acknowledged 11 s of new readings before it reached a hub. Their log times were earlier than its `covered_to`, so counting
them would have changed what "covered to" had already meant. We would try making a depot whose clock is behind its log wait for a welcome, for a few seconds,
before it takes readings. That helps only if it has a link.

## The changed tests

We read the changes to the simulation's judges since 0cd2ce0. Those for held rows, resets and a new rule's excursions are stricter, and that for retired
sensors is as strict. One narrows what is tried: no windowed query is added while the root's clock is over 9.5 s behind and some log has been trimmed. The product
refuses that only at 12 hours, in the same proportion to what its depots keep, so the simulation no longer exercises the edge.
