# Readings that come late

**Status.** It stands, as amended by [the true runs](true-runs.md). [Bugs since](bugs/by-decision.md#late-readings).

**Problem.** A logger that sent its live value and then its memory had the memory rejected, and with it the very excursion that it stored. With readings delivered late, newest first and shuffled, about 90% never counted.

## Windows

**The record names both neighbours.** Intake has to search for a late reading anyway, to tell a duplicate. With A and C in the record for B, windows need no search: add B after A, and move C from after A to after B.
[The earlier design](back-fill.md) gave B a NULL `previous`, which needs no take-back and misses door openings.

**A total is sent if anything in it changed.** The old test was `readings > 0`. One term added and one taken back leave a mean with a new sum and no readings, and that entry vanished.

**An extreme reports the furthest term that it could not take back,** and not a flag. The row is still proved if its extreme is beyond that term. A flag would have spoilt every window that any late reading touched.
The term rides in the span's `count`, which an extreme never used. A list of its own in each report was the first plan, but an open window needs it too, and so would every opening, sync, move and staged backlog. In the span it took one line of `merge`.

## Excursions

The first build, `LateEvaluator` at 78d9b6e1, left the finder of readings in order as it was, and ran a second beside it. It read each step three times, and a late reading that failed did not stop the first finder from confirming the run that it had split.
Now **one finder keeps the true run that ends at the newest reading,** and late readings do one of three things to it:

| They | Cost |
|---|---|
| Fail, away from the run in progress | Nothing. The record has all that the condition needs |
| Only fill in or carry on that run | No search, and an event only if an extreme moves. Without this a gateway that reordered a little sent three or four events for each batch of a warm sensor |
| Anything else | A search outward by own time, and a `Found` event, which the root merges |

A failing reading can fall inside an open excursion, which must still end. A depot that starts again cannot know that the root has one. So any run with a late reading logged during it is *in doubt*, as after damage, and its end is reported anyway.

**Starting again needs no search by own time.** A late reading is always logged after the reading in order that follows it, so a walk back through the log meets it first. Searching sensor by sensor would decode each segment once for each sensor that had ever been late.
The checkpoint says when each last was, so the walk still skips a silent sensor's year.

**The root keeps an excursion under its first start,** and a small index gives widened ones their place in the list. Moving it would have changed the key that the outbox, the pager and acknowledgements in flight all hold.

## Relabels

A stay is read off the layout: one name, retired and added in one version. A field in each sensor would have needed a place in the wire format, the digest and the migration. A run goes on through a relabel just if both numbers are in one monitor, which the root arranges.
A query's `for` judges the whole stay by the present labels. To judge each reading by its own would make one query's value depend on which retired sensors it had left out.

## What went wrong

- The log's search took a late reading to be older than *its number's* newest. After a relabel the new number may have nothing but late readings, so those were not found, and would have counted twice. A property test showed it in 28 cases. Searches now take the whole stay.
- A reading in order was judged before the late ones of its log time, so a rebase that offered both confirmed a run that one of them broke (seed 149). They are now judged together.
- A run that was held as a repeat of a replaced rule's took a late reading's value, but not its start (seed 180).
- After a break, readings older than a listed excursion come in order again. One opened that excursion, and then ended it sooner (seed 1218). Excursions now merge only between the same two breaks.
- A depot with no link took back-fill just after a part that it had trimmed, and reported before it had fetched that, so the run seemed short (seed 176). The report now waits for the fetch. In seed 1822 the trim came between the logging and the report, so trimming waits too.
- I rejected readings that were older than the log's retention. Hubs or the archive may still have that part, so now only those over 400 days old are.
- A month at one a second, shuffled, never finished. Every segment then spans the month, the cache held half a million readings, and past that each search decoded all of them. It now holds four million, and beyond that a part of each segment.

## A month of back-fill

[The guide](../docs/ingest.md#late-readings) has the times. Shuffled batches under the least traffic limit do make their own depot stale: each amends about 2,200 rows, and a cursor cannot pass a batch without them.
A test that demanded otherwise failed, and is now two: no depot is stale under Coldway's limit, and no other one under the least.

## Tests

Random histories are dealt out among their batches anew, wholly or in part, and cut into random steps, at some of which the evaluator starts again from the log. Every row equals SQLite's over `LAG` by time,
unless it is superseded, and then the truth is no further out. With the real root, and relabels at random, each true run lies within exactly one uncut excursion after every batch.

## A shuffled month at one a second

It made its own depot stale for over 20 s. We blamed the searches, each of which went through every segment, and so a sensor's readings are now [merged](../crates/log/src/search/merged.rs) once four segments span a search.
Its coverage was still 27 s old. Intake took 2.5 s for a batch and a report 2 s, on one thread, and intake came first. So a large batch of history now waits, for up to 5 s, until the last has been reported.
Under Coldway's limit the month then counted in 77 s, and coverage was never over 4.1 s old. That is one run of a test build on a busy machine, and too long for CI. We did not time the merge by itself.

**The test under the least limit is not restored.** There a backlog of the month's rows takes about 11 s to stage, and three of them use a minute's spare budget. With a reading a minute the depot was stale for about a minute. A cursor cannot pass a batch without its rows,
and a receipt has promised that batch's log time. So only a refusal at intake, or letting history use the budget that is kept for recovery, would keep it current.
