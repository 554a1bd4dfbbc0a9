# The outside check learns edits, outages, files and tokens that end

Its author wrote none of the product. Every run is listed, on a machine with three to six times as much load as cores.

## What it learnt

| Subject | Is done | Is demanded |
|---|---|---|
| Owed history | Two depots are cut off for 125 s, while every other fault goes on | Rows of older windows are within bound at the coverage that they state, and do not settle. A run is missing only if the list names its outage. All is paid |
| `tiertrack import` | Files in three layouts, zones, encodings and units. A relay records what the command sends | It sends just the file's readings, and succeeds exactly if all were taken. The other judges then treat them as any batch |
| Tokens that end | One after another, tried at roots and depots | Good until 1 s before the end, and refused from 1 s after |
| Edits | A query and a rule are put, replaced and deleted. Depots change their homes, and sensors come and go | Each is in every later answer, through restores and epochs. Each version's rows are within bound. A run within one version of the rule is listed once, exactly |
| The reader | Staff and a customer ask for records and counts, three times a second | Only what counted and may be seen. All that was seen to count, unless it gets 409 or has `lacks`. Readings that were logged after the period are judged apart, as `reader_late` |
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
| 9209 | | As 9206 | 61 | Nothing |
| 9210 | | As 9206 | 0 | `bound`: fault 2. `imported`: fault 3 |
| 9301 | Storm | No outage, epoch, image or clone | | `bound`: fault 1. `imported`: fault 3. `rule_edits`: fault 4 |
| 9302 | Debt | All | 155 | Nothing |
| 9303 | Debt | No rule's edit, epoch, backup or vault's fault | 205 | Nothing, once a judge no longer crashed on a run with no edit of a rule |

## Runs of 86d3bdd5, a test build with the reader

| Seed | Faults | Snapshots with a debt | Broke |
|---|---|---|---|
| 9211 | As 9206 | | `reader_late`: fault 6 |
| 9212, 9213 | | | No verdict. They were stopped after two minutes, since the check gave up on the reader after 4 s, and it takes longer while a depot is stale |
| 9214 | As 9206 | 262 | `reader_late`. `reader`: fault 7 and mistake 5 |
| 9215 | As 9206 | 6 | `reader_late`. `reader`: fault 7. `progress`: fault 5 |
| 9216 | All. It is the stored record | 201 | `reader_late`. `receipt`: mistake 6 |

## Runs of 10808c45

It has the fixes of faults 1, 2 and 7, and of part of 6. The short script of fault 1 passes 12 times in 12. No row was wrong, and no reading or excursion was lost or doubled.

| Seed | Faults | Snapshots with a debt | `progress` | `reader_late` | `epoch`: mistake 7 |
|---|---|---|---|---|---|
| 9401 | All | 0 | 61: fault 5 | 1 | 9 |
| 9402 | All | 73 | 75: faults 5 and 8 | | 3 |
| 9403 | All | 0 | 419: faults 5 and 8 | 1 | 9 |
| 9404 | All | 203 | | | 6 |
| 9304 | Storm, with no outage, epoch or clone | | 15: fault 8 | 5 | |

## Runs of 4219b77f

No row was wrong, and no reading, excursion or note was lost or doubled. **No seed kept every promise.** These runs still had the change of mistake 7, so their epochs were judged again without it, and passed.

| Seed | Faults | Snapshots with a debt | `progress` | `reader_late` |
|---|---|---|---|---|
| 9501 | All | 207 | | 4 |
| 9502 | All | 0 | 37, after an epoch | 3 |
| 9503 | All | 0 | 30, after an epoch | 2 |
| 9504 | All | 89 | 422, after an epoch that went back four minutes. Two depots were stale for over 200 s with no excuse, and a third for 10 s | 1 |

## What broke

### Faults of the product

| | What the record showed | Tried alone |
|---|---|---|
| 1 | Two settled windows of a new query's past had 322 and 382 readings, for 161 and 191. The two depots that were doubled had taken amendments. One that was welcomed anew was right | A `from` and a change of fleet pass, 12 times in 12. With a sliding query under that name 2 s before, and a sensor added between, 3 in 5 fail, with no fault |
| 2 | A depot lost its disk while it filled in two new queries. One then covered it with none of its readings, 0 for 2 and 22 for 107, until an epoch | Passes in some 40 tries of four orders |
| 3 | A run from history paged, in the first batch after a relabel | Passes, with four delays |
| 4 | An excursion of a rule that was deleted and put again began 1 ms after a reading that fails the rule | Not tried |
| 5 | After an outage and then an epoch, a depot was stale for 120 s, and for the last 39 s no hub was `throttled` | Not tried |
| 6 | The reader gave a sensor's record with 200, and without 39 imported readings that had counted. Some 20 replies in each later run lacked late readings so | Not tried |
| 7 | In a network's first seconds, the reader gave a customer no rows and no `lacks`. It gave 404 for two sensors when the roots died during the request | Not tried |
| 8 | The depot that no fault is aimed at was stale for 13 to 54 s, until the report in which its pending readings counted | Not tried |

### Mistakes of the check

| | It demanded | Now |
|---|---|---|
| 1 | That a snapshot from 60 ms before an epoch agree with the archive. A clone had the first turn afterwards, and the guide says that readings may then get other log times | Only a snapshot that an epoch undid during a clone, and whose count differs, is left out |
| 2 | That a move have the version in its reply. That was a repeat, and another change had come between | One change of fleet is made at a time |
| 3 | That a sliding query begin at its `from`, though the request took 5 s, and that was then over `over` ago | It may begin as late as `over` before the reply. The guide now says so |
| 4 | That a note go to any excursion that overlaps its run, even of another rule | Only of its own |
| 5 | That the reader leave out a reading at the very end of a period. The guide includes both ends | Both ends |
| 6 | That a receipt's 6 pending readings were all of a moved sensor. Four were months old, at a new disk that was still fetching its log | After a lost disk, as many may count later as the receipt called pending |
| 7 | That the reader answer while an epoch awaits an operator. It did, until it was made to wait where it cannot know what it lacks, and the roots withhold their sources then | Its replies count among the answers. Its guide now says so |

## The scripts of earlier bugs

188 scripts each show one bug of an earlier release from outside. At be8ba250, 183 pass. Eight of those had first to be run again, for lack of `mosquitto_sub` or of release 0.3.0.

| Script | Result | Why |
|---|---|---|
| `root_reboot_with_one_down` | Showed its bug | It was a known issue |
| `large_depot_is_never_copied_or_archived` | Showed its bug: `copied_to` was 94 s behind | The load was 180 on 32 cores. With priority it is 0 s behind |

Three demand answers that 0.6 withholds on purpose. A copy of each that waits, or accepts the epoch, gets the result that the script is about.

| Script | It demands | The test that stands for it |
|---|---|---|
| `moved_reading_counts_twice_after_restore` | Answers from restored roots that have heard one hub of two | `a_moved_reading_counts_once_though_restored_roots_first_hear_a_hub_that_missed_the_move` |
| `lost_disk_after_restore_takes_present_labels` | The same | `readings_keep_their_labels_after_a_restore_though_their_hub_is_down_when_another_disk_comes` |
| `second_upgrade_archives_the_first_ones_labels` | Answers after an upgrade that is done again, once the first has been taken back. The hub has heard of a later state, so that is an epoch | `the_labels_of_an_upgrade_that_was_undone_describe_nothing` |

### At later commits

At 10808c45, all pass but those three, whose copies do.

At 4219b77f one more cannot run. `full_disk_never_trims` first sends 400,000 readings in four seconds to a disk of 4 MB, and that now gets 507, in five tries of five. One that kept trying still did after 30 s.
It passes with 3 s between the batches, or with 16 MB, so its own bug has not come back. The likely cause is 726d64d1, which leaves segments plain for longer. That was not bisected. The change was taken out for it, and nothing here was run again after that.
The other 184 pass.
