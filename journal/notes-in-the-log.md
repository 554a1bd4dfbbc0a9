# A depot's notes are in its log, and go up in bundles

**Status.** It stands, as [amended](where-a-note-is-filed.md).

This replaces the side file of [a depot's own list](a-depots-own-list.md), and closes [an unsent note that was lost with its disk](bugs/unsent-note-lost-with-its-disk.md).

## In the log

**Problem.** A note was only in `notes.json` until the roots had it. With the roots away, or under a low limit, that could be hours in which hubs were copying every reading of the same depot.

| Option | Verdict |
|---|---|
| Send notes in reports, as events are, so that covered means delivered | It would delete the retries. But notes would hold up a cursor under a low limit, and reports would need signatures. Not built |
| Find them by the log's facts, as pending readings are found | Hubs keep facts as they were written, so those cannot gain a field |
| Log each change of a note, such as that the roots have it | Twice the bytes on the uplink, to spare a rebuilt depot a bundle or two |
| **Log the note once. Save the rest with the list, which can be made again** | Chosen |

The invariant is that every note which the roots lack has a record on the log's line. One rule then serves a rebase, damage, trimming, a hub's strays and the file of 0.5.0: log it again.
No log is pinned for a note, and a record is JSON, so that a later release can add a field.

- **The first plan was to refuse a note whenever the log refuses readings.** That is while a depot fetches, or after a power cut has reset its clock, which is when freezers thaw. So the saved list alone will do until the log can take it.
- **A search costs nothing in calm.** Within one boot the log gains no note that the depot has not seen, so only a start, a rebase or a filled gap reads anything. With no saved list the whole log is read once, newest first, at 200,000 records a second. That includes the first start after an upgrade.
- **The first test passed without strays.** A hub keeps its last report for the roots, so the note was covered after all. The hub must restart too.
- **A held depot's notes** travel in the saved list. That has the old disk's numbers for sensors, so a list that is found with no log keeps only its notes.

A depot that is cut off is [a limit](../docs/known-issues/limits.md): a note and no note leave every other disk with the same bytes.

## Bundles

**Problem.** Under a limit of 0.6%, 174 notes took over 20 minutes (seed 832828). [An outside test](runs/outside-test-of-excursions.md) saw 119 take over two minutes, under the least limit.

I had guessed that the hub's pace was the cause. But each note carried a signature with two certificates, and was itself a tenth of its message. So notes now share one, about 25 at a time, and the pace is as it was.
At most two bundles are on their way, so notes that are written meanwhile gather into the next. Each excursion's first note goes before any second.

In the simulator, one depot comes back from an outage with 180 notes on 60 excursions. These are the seconds until the roots have one on each, and until they have all:

| | The least limit | 0.6% |
|---|---|---|
| One to a message, and 16 on their way, but already with first notes first | 67, 193 | 440, over 900 |
| Bundles | 3, 9 | 7, 122 |

Not tried: sending a depot's certificate once for each link. It would help only where many depots each have one note.

The plan of seed 832828 also has a clone, whose depot is stale after the outage under 15 of 24 timings with no notes at all. That stays open under its own name, and the plan for notes is dropped. Notes failed it under 9 timings before, and now under none of the 13 that get that far.

## Notes on the wrong excursion

| Plans | Cause | Fix |
|---|---|---|
| 5014096, 3010483 | Just after an edit, a depot lists a run that the new rule has yet to confirm. A note on that named no version, and the roots gave it to the excursion that the edit had cut. The new one then paged | The note names the version in force. The roots also keep it until that lists the run. To hold it at the depot would not do, since the next reading may never come |
| 805 | Notes followed their runs by the difference between two lists. A rebase makes the list afresh, so there was no difference. The note stayed on an id that a later rule's run then got, and hushed its siren | Each note is placed by its rule's version and its times, after every comparison |
| 930481 | The run began with a reading that was dated ahead, so the note said that it ended before it began | It reaches to the sensor's newest reading |

## Plans that had only hidden

| Plan | How it was made to fail | Cause, and what removed it |
|---|---|---|
| 3008854 | It passed 100 timings of 0.5.0. It fails at its own if notes do not follow their runs | As 805, and [an earlier fix](bugs/a-depots-note-stays-on-an-old-id.md) had most likely covered it |
| 819093 | It passes 500 timings, and fails 6 of 24 just before c007d68f and none just after | Readings that were pending for the clock lost that doubt at a restart. They counted at once, 0.9 s ahead in log time, so their sensor was silent that much late. I had guessed at [log time that stood still](bugs/log-time-stands-still-after-an-offering.md) |
| 3000997 | The seed fails under 0.5.0, and was shrunk there afresh | A rebuilt depot lacked a spell. Its first plan had [been fixed already](true-runs.md#a-gap-is-never-an-answer), and I overwrote that by mistake. Both are kept, and pass |

## The judges

The judges of alarms, pages and notes were read against the manual by a model that had not written them.

| Judge | Was | Is |
|---|---|---|
| Alarms | Either limit would do for an alarm of one, and with two limits no clearing was judged | Each limit is judged by itself |
| | Every alarm had 70 s. No `possibly_breached` or `silent` was ever demanded | Each has the manual's wait, and 10 s |
| | The 60 s wait for late readings was not demanded, nor any time inside the limit before a clearing | Both are, with some rounds of slack |
| | It knew of a restore by a `version` that went back, which none does now. So seed 64 of `--only-alarms` failed for a window from before an epoch | It goes by coverage |
| Notes | The same words at another date passed if they had been written anywhere at the depot | Only on that sensor and rule |
| | A note whose run was not listed could be nowhere, and the roots could list one that nobody wrote | The audit log must have the first, and the second fails |
| | Only a disk's own notes were demanded | So is each that its log has |
| Pages | After the roots' time stepped back, a maintenance that was then ended or added rewrote what had already happened (3000535, 3005381). Nor did it see a window ended twice | **This is looser:** an excursion that was over and owed nothing need not page for a change after such a step that is dated before its end. `pages_excused_by_a_step_back` counts those |
| The outside check's, of `silent` | It knew nothing of `behind`. Under seed 8104 a logger's first reading was 11 days old, and its sensor was rightly silent | It allows `behind` only if the newest reading came over 5 minutes late. To demand it too passes that run, but needs the stored record to be made again, which is older than `behind`. [That has been done](runs/outside-check-of-0.6.md) |

In those two plans the product was right. One excursion had lain within a maintenance by every clock. The other had paged, and was over before its maintenance was asked for.
