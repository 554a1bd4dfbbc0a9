# Where a note is filed decides nothing

**Status.** It stands.

It amends [notes in the log](notes-in-the-log.md), and closes the case that [an outside check](runs/outside-check-of-0.6.md#a-note-was-listed-on-two-excursions) left.

## The problem

Of 4,000 new seeds, two lost a note at a depot. Their plans, under other timings, failed in three more ways. All five shared one state: the id that a note is *filed* under.
That was worked out from whichever list there was at the moment, and things that could not be undone were then decided by it.

| A list that was | Had a note filed under | And then |
|---|---|---|
| An old image's, before it had read the rest of its log | A run that was open in the image, and so overlapped everything later | A note there in the same words made it a repeat, and it was dropped for good |
| The same | The same | A new note on that run, in those words, was taken for a repeat and never sent |
| Without the runs of pending readings | The open excursion before them, whose ending reading was pending too | It stayed there, so the siren of the run that it was written on was not hushed |
| The roots', likewise | The same | It stopped the wrong page, or was taken for a copy |
| The roots', before a split | The part that overlapped it | It came again, and went to the other part too |

## The decision

**At a depot, filing is a view.** It is worked out in one place, from a list that is whole, whenever that or the notes change. It drops nothing: repeats are left out only as notes are shown.
A new note repeats only one that was written on the same id.

**At the roots, a note is placed once under each version of a rule.** If its id would not find that place again, the roots keep it, by a digest of the note.
While a depot has pending readings and nothing as new as the note's run has counted, only the id can place the note. It waits among those that are not listed.
Another sensor may have counted newer readings, though. So while any are pending, a note on an open run also goes to no excursion that began earlier and that no reading has ended.

| Option | Why not |
|---|---|
| The roots prefer any part that has the same words and date | One request may put a note on two excursions that overlap |
| The roots move a note when a part with its id turns up | A note that has stopped one page would have to start it again. The contract has notes stay, and the new part page |
| A flag in the note, that its run was pending | It would spare a note that wait where the pending readings are another sensor's. But notes are in the signed history, and the wait only lets a page go out |
| The depot keeps the note until its run has counted | The audit log would lack it for as long as an operator takes to decide |

### A repeat from a depot whose clock was in doubt

In seed 50062 the same words were written on a depot's disk and on its old image, with no `seen_at`, and the roots listed both. A note's `age` was zero unless its author had said when they saw the list, and that is how the roots told a second note from a repeat.
But the depot adds its clock's possible lead to the same number.

| Option | Why not |
|---|---|
| A field for it | The type is in the history |
| The roots take it for a repeat unless its author can have seen the first | That drops a true second note whenever the lead is large |
| The depot sends no note that repeats another in its book | It may not know which of the two the roots have |
| **The age is odd if its author gave a time** | Chosen. It is an upper bound, so a millisecond more is still true |

## The judge

It counted a note's copies only on the id that it was written on. It now also demands that, under each version of a rule, a note is on no more excursions than it was written on, at any depot.
It lets a note be on another part than the one with its id, but only if that part was listed first and has this very note.

## The other seeds of the same sweep

| Seed | Cause | Fix |
|---|---|---|
| 8101477, 8103637: a depot and the roots differ on what is open | The judge. The roots' time was an hour slow, and has ten minutes to step. True readings were pending meanwhile, and the siren rightly went by them. The judge gave up after seven | Its wait begins once no step is owed. It still demands equality |
| 8103673: a depot's list is not the roots' | Under a low limit, a long answer spent the credit for the next question of a comparison. That timed out, and the comparison began afresh, for ever | A question that times out is asked again, and the rest is kept |
| 7400243: a true run is listed twice | A clone heard of a relabel, which cut the run then. The other disk's readings from before that time began the second part, which overlapped the first | The first is cut where the second begins |
| 8101108: a row is out of bound | A retired depot turned up, and its sensors were revived for a new sliding query. Rows took a revival for a new sensor, of which a depot "has not heard" until its cursor has that version. But no layout has a revival's version, so the row claimed the depot's coverage before that had filled it in | The roots keep how far the depot was covered at the revival, and a row claims that until the depot is in it |

To put the revival's version into the layout would have been the smaller idea. But hubs work a layout's version out from its parts, so that needs a field on the wire, and would change digests that stored logs rest on.

## A second reading of the excuse for an owed recheck

It was laxer than the guide in two ways. It took the depot's word that log had been lacked, and it excused every earlier run of every sensor, whatever times the source gave.
Now a disk must have had that gap and asked for it, and the run, with the two readings before it, must reach into `unread`. The second also holds for log that was out of reach.
A holder also had 45 s to come within reach, where the contract gives 30. It now has 30.

## More, from later sweeps

| Seed | Cause | Fix |
|---|---|---|
| 9000595: an excursion's extremes are wrong | A stretch began at a gap, and all its readings were new. It stopped at the first that failed, since none showed that a run had been going on. But the run had come out of the gap and gone on past them, so this was a split, and the later part's minimum stayed with the first | A stretch with an unread edge is taken to begin in a run |
| 9001030: an excursion is explained wrongly | The judge. The spell began in a hole, and the guide says that the excursion then pages | While the disk that reports lacks log, it may be explained less, and never more |
| 8201096: a row's coverage moved backward | A revived depot was brought back into the fleet. Its rows then no longer counted it as revived, and gave up what they had claimed | What was kept at a retired depot's revival holds whatever comes later. Tracing it showed that the claim was false for a window with covered readings, which a query with a past may have. Those windows claim nothing |
| 8200783: an excursion is explained for too long | The roots had no time, so a rebuilt depot's cursor was never dated. All that its log then moved on passed for a lead, which is taken off a run's length. So a defrost never ended, and a warm unit did not page | Roots that have no time take no lead off. A log that has truly leapt may then page early |
| 8200982: a true run is listed twice | As 7400243, with a retirement for the relabel | The same |
| 9310050: an excursion begins wrongly | A break came while a new rule was looking back. Its run kept the start of the preview, and nothing said so. The judge of readings in order had excused that in silence | The break gives up the day before that rule, so the source shows `unread`. Both judges excuse it only then |
| 7100143: a note is nowhere at the roots | It was written just after its depot had heard of a move, on a run that was still shown there. The roots refused it for good, lest a former owner hush the new one's page | It goes to the audit log if its run began before the depot heard. It still stops no page. Its plan had stopped failing, so the test is a unit's |
| 1295: an excursion's extremes are wrong | As 9000595, on a clone that had fetched only the end of the log. Its debt was chance | The same |
