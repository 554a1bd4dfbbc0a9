# A recheck that is owed is in the cursor

**Status.** It stands.

It replaces the last sections of [Late readings give the true runs](true-runs.md#an-owed-recheck).

## The problem

A depot that had reported a run without a part of its log kept that debt in its note, and logged a `Recheck` when the log came. A review found that a lost disk lost the debt, and that nothing showed it.
Nor did a recheck help once the rule had ended or the sensor had left. So each report waited 15 s for such a gap, which held up every other sensor's page, and [doubled the late seeds](runs/first-seeds-of-0.6.md#traced).

## The design

**The debt is a field of the cursor.** It arrives in one step with the events that lacked the log, and leaves in one step with those that make up for it.
A lost disk, an old image, a clone and restored roots all start from a cursor, so none needs a case. The source shows it as `unread`.

| Choice | Why |
|---|---|
| It has a fixed size: one range of times, and a bit for each stay and each rule, modulo 64 | Cursors are copied everywhere. To restate a run that was right changes nothing. It adds 80 bytes in memory, and no symbol to a calm report |
| It is paid by the report, as of its cursor, with no record | A record is logged after the end of its rule, or not at all on a full disk. The report that passes a rule's end can still restate under it |
| What a round meets in its turn is the new debt | So only the newest log time that was lacked is kept, and a gap that comes in pieces needs no list |
| A round's place is only in the session | Restating twice does no harm. In the cursor it would have been 24 bytes more, and a round of several slices is rare |
| A retired sensor's runs are restated too | The roots already took that for late readings. Only the depot held it back |
| A report waits 2 s, or 5 s if its depot is stale already | That is what a look back's report waits, and leaves the depot fresh |
| The last report under a rule still waits 15 s | After it the mistake would last. Late beats wrong, and it takes a rule's end within seconds of a fetch |
| An evaluator that is carried past a payment finds its runs afresh | No replay shows a recheck now. Saved totals could otherwise have a run as unconfirmed that the roots have open, and never end it |

| Option | Why not |
|---|---|
| A record of the debt in the log, which was the plan | It is logged after the cursor that owes it, so a disk that is lost within a beat still loses it. It would have to be a fact of every checkpoint, and the cursor would need a field anyway, to show it |
| Not to pass a rule's end while anything is owed | A deleted rule's excursion would stay open, and page, for as long as a hub is dead |
| Restate under a rule that has ended, as of its end | Its heirs correct its excursions with later readings, and that would undo them. So such a debt is given up, and shown for good |
| Use the field for history that is owed | That is in log time, and says that rows and receipts are short too |

## The judge

It excused a run beside log that had been out of reach, for good if the disk had been replaced or the sensor had left. Now it excuses one only while the source says so, and those two excuses are gone.
It also excuses what a cursor still owes, though the log was only slow. So at rest nothing may be owed whose log is in reach, and nothing given up at a depot that never lacked any.

## What it gained, and what it found

Of the 38 seeds that were late among the first 2,000, 18 no longer are. That is both changes together, since the shorter wait needs the debt to be right. Plan 1343 passes under 24 timings.
The other 1,962 were not all played again, so that is no new count: seed 918 is now late, at a limit of 0.6%, with its depot reporting on time and owing nothing.

One of the 18, seed 280, at first listed a run twice. A round began at a reading whose `previous` was still in a gap, took it to fail the rule, and so ended a run that went on.
That guess was as old as restatements, and the long wait had hidden it. Such a reading now begins no stretch. Its plan is kept, and fails without that.

We thought of throwing away a round that meets another gap, which would spare a rebuilt depot a restatement for each piece. But a thaw beside log that is gone for good would then never be listed.

Not measured: what the 80 bytes cost at 30,000 depots, and the pass over all cursors that each request for the list now makes.

## What users are told

- **Runs that are given up raise the alarm `unread` for a day.** One may be a thaw that will never page. The cursor has no date for that, so the roots keep one.
- **`report` warned only within a day of `unread`.** But a door may stand open for a week on one reading. To warn always would mark every later report of that depot as unknown, since the debt is shown for good.
  So it warns unless the archive has a reading of that sensor in between, a day or more from the period. A run that reached past that reading would have been confirmed by the log that the depot had.

## A run that is too short

In seed 51107 a late reading beside a gap moved an excursion's end, so that it lasted 15 s of a `for` of 19. The depot could not read back to its start, and owed a recheck. Until then the roots keep it, since the run may begin in the gap.
The judge allowed that only if its extremes were bounds too. It now allows it wherever a run touches log that the source shows as `unread`, and the guide says so.
