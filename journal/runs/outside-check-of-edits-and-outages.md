# The outside check learns edits, outages, files and tokens that end

Its author wrote none of the product. Every run is listed, on a machine with three to six times as much load as cores.

## What it learnt

| Subject | Is done | Is demanded |
|---|---|---|
| Owed history | Two depots are cut off for 125 s, while every other fault goes on | Rows of older windows are within bound at the coverage that they state, and do not settle. A run is missing only if the list names its outage. All is paid |
| `tiertrack import` | Files in three layouts, zones, encodings and units. A relay records what the command sends | It sends just the file's readings, and succeeds exactly if all were taken. The other judges then treat them as any batch |
| Tokens that end | One after another, tried at roots and depots | Good until 1 s before the end, and refused from 1 s after |
| Edits | A query and a rule are put, replaced and deleted. Depots change their homes, and sensors come and go | Each is in every later answer, through restores and epochs. Each version's rows are within bound. A run within one version of the rule is listed once, exactly |
| Busy hubs, spacing | A hub is stopped for 19 parts in 20 | Nothing is excused for `spacing`, which is one beat or two |

**The first outages left no debt at all.** A depot owes nothing to roots that have begun an epoch since its last report, and nearly every outage had one. So three in four now hold epochs off.
A clone of a depot in an outage also held up that tier's other faults for minutes, and is now passed over.

## Runs of be8ba250

*Storm* edits ten times as often. *Debt* holds back the faults of depots and roots, and every change, until the outage ends, so that they all meet the debt.

| Seed | Check | Faults | Snapshots with a debt | Broke |
|---|---|---|---|---|
| 9201 | As it was | All | | Nothing |
| 9202, 9204 | First draft | All | 0 | Nothing |
| 9203 | First draft | Outage, edits, starved hubs | 68 | Nothing |
| 9205 | First draft | All | 0 | `progress`: fault 5. `count`, `bound` and `ranking`: mistakes 1 and 2 |
| 9206 | First draft | All but images, clones, backups and starving | 0 | Nothing |
| 9207 | | All | 137 | `since`: mistake 3 |
| 9208 | | All | 0 | `notes`: mistake 4 |
| 9209 | | As 9206. It is the stored record | 61 | Nothing |
| 9210 | | As 9206 | 0 | `bound`: fault 2. `imported`: fault 3 |
| 9301 | Storm | No outage, epoch, image or clone | | `bound`: fault 1. `imported`: fault 3. `rule_edits`: fault 4 |
| 9302 | Debt | All | 155 | Nothing |
| 9303 | Debt | No rule's edit, epoch, backup or vault's fault | 205 | Nothing, once a judge no longer crashed on a run with no edit of a rule |

### Faults of the product

| | What the record showed | Tried alone |
|---|---|---|
| 1 | Two settled windows of a new query's past had 322 and 382 readings, for 161 and 191. The two depots that were doubled had taken amendments. One that was welcomed anew was right | A `from` and a change of fleet pass, 12 times in 12. With a sliding query under that name 2 s before, and a sensor added between, 3 in 5 fail, with no fault |
| 2 | A depot lost its disk while it filled in two new queries. One then covered it with none of its readings, 0 for 2 and 22 for 107, until an epoch | Passes in some 40 tries of four orders |
| 3 | A run from history paged, in the first batch after a relabel | Passes, with four delays |
| 4 | An excursion of a rule that was deleted and put again began 1 ms after a reading that fails the rule | Not tried |
| 5 | After an outage and then an epoch, a depot was stale for 120 s, and for the last 39 s no hub was `throttled` | Not tried |

### Mistakes of the check

| | It demanded | Now |
|---|---|---|
| 1 | That a snapshot from 60 ms before an epoch agree with the archive. A clone had the first turn afterwards, and the guide says that readings may then get other log times | Only a snapshot that an epoch undid during a clone, and whose count differs, is left out |
| 2 | That a move have the version in its reply. That was a repeat, and another change had come between | One change of fleet is made at a time |
| 3 | That a sliding query begin at its `from`, though the request took 5 s, and that was then over `over` ago | It may begin as late as `over` before the reply. The guide now says so |
| 4 | That a note go to any excursion that overlaps its run, even of another rule | Only of its own |
