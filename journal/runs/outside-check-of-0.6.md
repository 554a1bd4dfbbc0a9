# The outside check learns the vault, epochs and imports

## A note that was taken for lost

A run of 9bbb6790 broke `notes`. A depot that was cut off had listed a run, and a move then split that into two parts that were each too short. Roots that were started on a copy of that run's disks had the note once
in their audit log, as on a run "which is not listed". That is what is promised, so the judge was wrong. It now lets such a note pass only if the audit log shows it, and no listed excursion has its id or overlaps its run.
It also demands that a listed note is on its own sensor.

## What it learnt

| Subject | Is done | Is demanded |
|---|---|---|
| The vault | It goes away, while any other fault goes on | It is `behind`, makes no depot stale, and is whole again. A restore with a whole one no longer excuses a shorter list or a wait for a hub |
| Epochs | Every root is lost with a vault that is behind, or empty | Answers, and only they, are refused until that is accepted. The version rises. What was shown before the backup or the gap stands |
| Imports | Four sensors get files, newest first. One gateway calls live batches history | Which are `imported`, by the batches that shaped each run, and that those never page |
| Withdrawn runs | Late readings split one run of each file, and disprove another, which may have a note or have paged | It ends where it starts, keeps its notes, and its alert is resolved. Two earlier runs had had none at all |
| `behind` | One sensor is 310 s behind for a minute | It is named exactly when its newest reading came over 5 minutes late |

## Runs

All are of test builds, most on a machine with three times as much load as cores. The first five are of 179556e5.

| Seed | Faults | Broke |
|---|---|---|
| 9101 | 70 s of the vault's, epochs, restores and moves | Nothing |
| 9102, 9103 | 150 s of all | `notes`: a fault of the product, below |
| 9104 | 110 s of all but images, clones and backups. It is the stored record | Nothing |
| 9105 | None | `progress`, 39 times: two depots were stale, one for 28 s, while they reported history under the least limit. It is [a known issue](../../docs/known-issues/stuck-or-late/a-shuffled-month-makes-its-depot-stale-under-the-least-limit.md). The lab's checker has an excuse for an hour of readings, and this check has none |
| 9102, 9103, with the fix of notes | 150 s of all | Nothing |
| 9107 and 9106, likewise | 90 s of all | 9107 broke nothing. 9106 broke nothing |
| 9102, 9106, 9107, in a first try with that fix | 150 s of all | No verdict. In each, a process died while it was paused by `SIGSTOP`, and those pauses overlapped. The shell that had started all three ended about then, which is the likely cause |

The first five verdicts are after two faults of the judges were mended, and the same records were judged again.

- **`bound` and `ask` broke up to 1,375 times in each run with a relabel.** The truth still carried `previous` across one, which [this release has ended](../bugs/a-token-sees-the-former-owners-last-value-through-previous.md) for a query that groups by that label. It now demands the new rule exactly.
- The new judge of epochs did not count `GET /sources` among the answers.

## A note was listed on two excursions

In both runs a depot with a clone had a note on a run that late readings had split. The note then turned up on the other part too, which is another excursion, and counted as taking it. So it could have stopped a page.

**Cause.** When a note followed its run to another id at a depot, the depot wrote that id into the note, and sent it so. A disk that has just been rebuilt or cloned has ids of its own for a while. The roots believed the name, and looked for a copy only on that excursion.

| Option | Verdict |
|---|---|
| The roots drop a note if any excursion of its sensor has it | One request may put the same note on several. And if the renamed copy came first, it would stay on the wrong part |
| The roots doubt an id whose run does not overlap the note | It mends 9102 and not 9103, where the note was made on an open run |
| **A note keeps the id that it was written on.** Only the key that the depot files it under follows | Chosen. Every disk then sends the same note, and nothing that is stored changes shape |
| **Where the roots lack that id, the part that has the note already comes first** | Chosen too. A note that comes again could otherwise go to a part that has been listed since |

One case is left, from reading. The roots place a note by its times, and only later list another part under the very id that it was written on. If it is sent again then, both have it.
To prefer the part that has it there too would drop a note that one request put on two excursions that overlap, as those of two stays may.

The simulator's judge did not see this: it counts a note's copies only on the id that it was written on.
A first test of the fix passed without it, and so did four more with a lost disk or a lost list: a depot that reads the same log again comes to the same ids. It takes a disk that was sent the readings in another order.

## A second reading of three of the simulator's judges

| Judge | Finding | Now |
|---|---|---|
| Pages and notes pass over what is `imported` | That is the contract, and they demand that it neither pages nor waits. But they take the roots' word, and the judge of that word was loose: any old reading of the sensor that came as history would do | History must have brought the last of the run's start, extremes and end, or a later reading in or just before it. An end up to 5 s after the founding still passes |
| Pages, after the roots' time steps back | Sound: the excursion had paged, or had truly lain within a maintenance. But any such change excused every excursion that ended later, for whatever it was owed afterwards | Only one that this very change made seem owed a page. Both kept plans pass under 24 timings |
| A holder has 30 s to come within reach | Those are counted when the depot asks, and it then waits 15 s more. So a holder had 45 s, where the contract gives 30 | Not changed yet. With 15 s at the asking, 200 seeds pass, but none of those needed the excuse at all |

Seeds 7700000 to 7700199 were run with all three. So were 150 more, with the fix of notes, of which one needed that excuse. Three were late, as they are without these changes, and none failed these judges.
