# The check of the fixes to release 0.2.0

Someone who wrote none of the product ran an independent recorder and judge against debug builds, as the fixes landed. It loads 3 roots, 4 hubs and
16 depots, breaks them with 36 kinds of fault, and holds the record to a list of 98 promises, P1 to P98, that was frozen beforehand. Every run is listed, and none was
repeated to make it pass. "Load" is the load average of a shared machine with 32 cores. We put no breach down to it.

**No run counted a reading twice, or moved coverage back outside a restore. Five promises are still broken:** A to E below.

## What broke

| | Promise | What happened | At d909853 |
|---|---|---|---|
| A | P1: every reading counts | A copy takes the place of a depot that is cut off, and is sent readings. The depot's own readings from the span that the copy counted are listed in `lost`, and never count. If the copy caused no reset, so are all from the outage. Before df8d917 they all were, always | Open |
| B | P10: the archive | What that copy counted is not archived, though the depot's disk has the same readings | Open |
| C | P55: `reset_at` | A depot becomes an old copy, and the roots are restored, with no report in between. Readings that had been covered are gone, and nothing says so | Open |
| D | P9: excursions | A depot whose log is ahead is covered past a new rule's `since`. Its excursions are listed late while it is offline or throttled, and never if that disk is already gone | Open |
| E | P7: progress | After a restore and other failures, depots are stale under `throttled` while ingress has reached only 71 to 74% of the limit | Open, though not seen again |
| F | P1, P10, P55 | One floor for a whole depot dropped readings, and restored roots forgot a reset | Fixed |
| G | P7 | A root that had just started an hour ahead gave one answer by that clock, with every depot stale | Not seen since 60a7795 |
| J | P2, P34 and others | The judge's own mistakes, which are explained below | |

## Runs with every fault

Faults were begun for 180 s, or for 400 s where marked. The counts are the judge's as it stands, mostly of readings for P1, P10 and P55.

| Commit | Seed | Load | Verdict | Causes |
|---|---|---|---|---|
| 0ea8340 | 270100 | 87-156 | P1 273, P9 15, P10 899 | D, F; G without a breach |
| | 270101 | 87-156 | P1 1,318, P10 1,085, P55 117 | F |
| | 270102 | 87-156 | P1 433, P9 2, P10 677, P55 233; P2, P36, P39, P41, P70 | D, F, J |
| | 270103 | 87-156 | P1 222, P7 122, P10 526 | E, F |
| | 270107, 400 s | 65-158 | P1 1,327, P9 23, P10 3,194, P55 211 | D, F |
| 038ddfc | 270108 | 90-154 | P55 56 | C |
| | 270109 | 90-154 | P1 174, P9 10, P10 11 | A, B, D |
| | 270110 | 88-158 | P1 1,033, P7 13, P10 92, P55 91; P2, P34, P36, P39, P47 | A, B, C, G, J |
| | 270111 | 88-152 | P1 3,863, P10 77; P2, P4, P9, P34, P36, P39, P41, P47 | A (455), B, J |
| | 270113, 400 s | 41-201 | P1 485, P9 27, P10 56; P2, P4, P34, P39 | A, B, D, J |
| b6a55fc | 270116 | 46-93 | P55 155 | C |
| | 270117 | 57-95 | P1 175, P7 12, P9 10, P10 52 | A, B, D, E |
| | 270118 | 57-95 | P1 842, P9 45, P10 121; P2, P4, P34, P39, P41, P57 | A (785), B, D, J |
| | 270119 | 74-97 | P1 404, P10 60 | A, B |
| 4020c40 | 270124 | 48-100 | P9 6 | D |
| | 270125 | 48-95 | P1 148, P10 34 | A, B |
| | 270126 | 48-100 | P55 54 | C |
| | 270127 | 48-100 | All held | |
| d909853 | 270128 | 18-39 | All held | |
| | 270129 | 19-31 | P1 346, P10 314; P2, P9, P34 | A (41), B (77), J |
| | 270130 | 17-31 | P55 40 | C |
| | 270131 | 14-31 | P1 551, P9 118, P10 567; P2, P4, P34, P39, P41 | A (95), B (123), D, J |
| | 270132, 400 s | 5-39 | P1 522, P9 1, P10 117, P55 82; P2, P34, P39 | A, B, C, D, J |

### Where the judge is wrong

It works out which disk's readings counted, and it was written before the fixes. Those records were judged again by a copy with these corrections:

- It leaves out what is listed in `lost`, as the contract says, and reports each such reading as a breach of P1 instead.
- A reading may count after a reset though another disk has counted a newer one of its sensor.
- A reading that was logged again after a restore counts where its receipt put it until then. Others are logged again from 2 ms after `reset_at`.
- It chooses the right disk where two have the same count, or where no answer fell between two resets.

Every J then goes, but for 2 s of one depot in 270131: a restore followed, so its log no longer shows where its readings had counted. Its `readings` were then
6 fewer than it had acknowledged, and its rows could not be judged. The corrected judge has the same trouble with 2 s of 270121, which the first one passes. Nobody has reviewed the corrections.

### After the last fix

Six more runs were made at d39816a, on an idle machine, by someone who had written part of the code. The last two had only copies of depots that were cut off, and restores.

| Seed | Verdict | By the corrected judge |
|---|---|---|
| 270140, 270143 | All held | |
| 270141 | P1 18, P9 4, P55 49; P2, P4, P34, P39, P47 | A (80), C, and P2 914 and P9 2 at the displaced depot |
| 270142 | P55 149 | C |
| 270144 | P1 1,221, P10 147; P2, P34, P36, P39, P41 | A, B, P36 18 by 1 ms, and rows and counts for 2 s |
| 270145 | P1 1,988, P9 4, P10 131; P2, P4, P34, P36, P39, P41, P47, P70 | A (1,788), B, P36 42 by 1 ms, P2 161 and P70 2 |

What the corrected judge still finds there was traced later, from the same records:

- Every row of 270141 and 270145 holds once the judge [starts a sensor afresh](../bugs/run-across-another-disks-readings.md) where another disk has counted a reading between two of its own.
  What is left of P70 is the product's: such an excursion was not marked `cut`.
- The rows and counts of 270144, and P36, are from before a restore. The restored roots reset the depot at another time, so its readings were logged again at another time, and the
  judge sees only the log as it ends up. In the case that was followed, `silent` gave the first time after `lost`, which is where the reading then counted.

## Runs with chosen faults

| Commit | Seed | Load | Faults | Verdict |
|---|---|---|---|---|
| 038ddfc | 270114 | 42-130 | Damage and full disks at depots and roots, restarts during a reset | All held |
| | 270115 | 48-208 | Copies, lost disks and restores | P1 2,494, P9 41, P10 131, P55 416 and others: A (821), B, C, D, J. One `reset_at` that a restore brought back was taken for a false one |
| 4dd3574 | 270121 | 66-113 | As 270114, with restores | P55 366: C |
| | 270122 | 64-113 | Wrong clocks | All held |
| | 270123 | 51-113 | Hubs and roots failing in a row, history, storms | All held |
| d909853 | 270134 | 5-17 | Brief copies, and late readings at old copies | All held |

## Upgrades from 0.2.0

The same load ran on 0.2.0, with relabels and tokens made and revoked. It was upgraded as [the guide](../../docs/operations.md#from-020) says, and a hub was killed half-way.

| Commit | Seed | Load | Also | Verdict |
|---|---|---|---|---|
| 0ea8340 | 270104 | 65-109 | | All held |
| | 270105 | 65-112 | Old depots lose their disks, or become old copies, at each stage. Four are never upgraded | All held |
| | 270106 | 65-112 | New roots restore 0.2.0's backup; kills and history | P7 1: a depot of 0.2.0 was stale in the last step of its backlog |
| 038ddfc | 270112 | 41-190 | As 270105 | All held |
| 4dd3574 | 270120 | 50-113 | That restore, and lost disks | All held |
| d909853 | 270133 | 13-31 | As 270105 | All held |

## Changes of the fleet, with restores and swapped disks

A second program moved, relabelled, retired and brought back sensors and depots at random. Each reading was one digit of its window's sum, so the last answer
showed which counted, how often, and under which labels. The archive was compared too. The load was from 7 to 208.

| Commit | Seeds that held | Others |
|---|---|---|
| 0ea8340 | 1, 2, and 3 with depots of 0.2.0 | |
| 038ddfc | 4, 6, 7, 10, and 8 with hubs and depots of 0.2.0 | 5: an old copy listed 36 readings in `lost` that had counted. 9: a depot of 0.2.0 lost 4 and left 68 out of the archive, by its own bug F |
| b6a55fc | 11, 12, and 13 with depots of 0.2.0 | |
| d909853 | 14 | 5 again: 33 such readings. That is a [known issue](../../docs/known-issues/README.md) |

One more script tried a plain case of 23 promises that the recorder checks in part or not at all: ranges, rounding, periods, SQL that must be refused, roles,
TLS, invitations, the audit log, alarms and retirement. All held at d909853. Its two runs at 038ddfc failed only by its own mistakes about TLS. Power cuts were not tried.

## The 78 scripts that showed bugs in 0.2.0

At df8d917, under a load of 20 to 90, 75 passed.

- Two still show their bugs: D, and a root that reboots while another is down.
- One gave up after 100 s of waiting for an alert to end, which now takes ten minutes. At d909853 it passes with a longer wait, and also with an Alertmanager that has short timers.
  Both forms judge the same thing as before. So does a form of the full disk's script that fills the disk again, and that passes too.
- One passes only because an alarm is raised: a spare machine took 55 of 500 MQTT messages, which never count.
- Three pass while a very large upload is still on its way. One was watched to the end at d909853, and arrived after 302 s.
- In the paused hub's script, the other hub's depots were still 131 s behind at the end. Ingress was at 85% of the limit, so the contract excuses that.
