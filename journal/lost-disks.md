# A depot that loses its disk

**Problem.** A depot's log is the only copy of its readings, and every recovery rests on recomputing from it. If it comes
back empty or old, its values are still inside some cohort's sum, nobody can say what they were, and its sensors may send
the same readings again.

## Noticing

| Option | Why not, or why |
|---|---|
| An id made with the data folder | An old copy has the same id. |
| The count of readings at the cursor | An old copy that has logged afresh can reach the same count with other readings. |
| **The count, and the id of the boot that logged the last of them** | Chosen. A boot appends to one log only. The planted bug `mark-ignores-boot` is the second option. |

An empty log matched a cursor that covered no readings, so a wiped depot could be admitted by its hub without the root. An
empty log now matches no mark.

## Getting its values out

| Option | Why not, or why |
|---|---|
| Start it afresh at once | Its old `latest` values stay in the sum beside its new ones. |
| Have the root keep every depot's values | That is relaying, which does not fit the limit. |
| **Wait until its values stand apart** | Chosen. A live hub parks it, which takes a round trip. If the hub is lost too, it waits until the cohort's other depots have been adopted out, or are lost as well. |

Its part of `latest` is then dropped. Its open windows stay as *scars*: intervals that are true but may never become exact.
A retired depot takes the same path.

## Not counting twice

It starts again above a *floor*: the last covered log time, and the newest covered reading time. One time for the whole
depot is cruder than one for each sensor, but the root has it for a fraction of a bit a beat.

We first took the floor from whatever cursor the depot was shown. A hub's cursor can be ahead of the root's, and a chaos
run found a restored depot rejecting 1,107 readings that the root never covered. Until the root has frozen the cursor, the
depot now answers 503 for readings that may fall below it.

## A query that the depot never heard of

A new query learns a depot's earlier readings from its log. If the log is lost first, the windows that the depot was already
covered in can never be known, and are held for good. In seed 42027 a hub that was short of budget went on forwarding a depot
under its old layout, so that a window had *ended* before `reset_at`, which the contract does not excuse.

| Option | Why not, or why |
|---|---|
| Count the depot's readings as gone in that query | `sources` says that they are covered, so the row would be wrong. |
| Move `since` | It never moves. |
| Have the hub hold depots whose layout is old | A hub that is cut off does not know that it is. |
| Refuse all progress under an old layout | Every query change would recall every depot. |
| **Refuse only a report that passes the end of the query's first window** | Chosen. The root parts that hub from its cohort, as after a crash, and the depots start again at the root's cursors. A hub has at least 10 s to learn of a query first. |

So only windows that were open at `reset_at` can be lost, unless the root's clock is behind and starts a query in the past.
My first test paused the hub, and passed without the mend. It now cuts the hub off just before the window ends.

## An open case

In [the second two-hour run](../BENCHMARKS.md#two-hours-with-faults), d0860 came back from an old copy and stayed stale for 200 s, until another depot of its hub
returned. That wait is allowed only if the hub was lost too, and it was not. A root had been killed 13 s before. One guess, not tested:
`doom` in [`handover.rs`](../crates/protocol/src/root/handover.rs) makes an orphan of the whole cohort if its hub merely has no link or has been quiet, as a
throttled hub can be after a change of leader. The hub can then no longer park the depot, and the cohort's absent members hold it up. Waiting a
while for the hub would avoid that.
