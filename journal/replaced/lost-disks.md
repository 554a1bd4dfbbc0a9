# A depot that loses its disk

**Problem.** A depot's log is the only copy of its readings, and every recovery rests on recomputing from it. If the
depot comes back with an empty or old disk, its values are still inside some cohort's sum, and nobody can say what they
were. Its sensors may also send the same readings again.

**Choice.** A cursor identifies its log by the count of readings and the id of the boot that logged the last of them. A
depot whose log does not match waits until its old values can be separated from its cohort's. It then starts again, and
refuses readings that are older than what was already covered.

**What decided it.** The options were weighed by argument. Runs then corrected two details: a restored depot rejected
1,107 readings that had never been covered, and simulation seed 42027 held a window for good.

## Noticing the loss

| Option | Why not, or why |
|---|---|
| An id made with the data folder | An old copy has the same id. |
| The count of readings at the cursor | An old copy that has logged afresh can reach the same count with other readings. |
| **The count, and the id of the boot that logged the last of them** | Chosen. One boot appends to only one log. The simulation's planted bug `mark-ignores-boot` is the second option. |

At first an empty log matched a cursor that covered no readings, so a hub could admit a wiped depot without asking the
root. An empty log now matches no cursor.

## Getting its old values out of the sum

| Option | Why not, or why |
|---|---|
| Start it afresh at once | Its old `latest` values stay in the sum beside its new ones. |
| Have the root keep every depot's values | That is relaying, which does not fit the limit. |
| **Wait until its values stand apart** | Chosen. A live hub parks the depot, which takes a round trip. If the hub is lost too, the depot waits until the cohort's other depots have been adopted elsewhere, or are lost as well. |

Its part of `latest` is then dropped. Its open windows remain as intervals that are true but may never become exact. A
retired depot takes the same path.

## Not counting twice

The depot starts again above a *floor*, which is the last covered log time and the newest covered reading time. One time
for the whole depot is cruder than one for each sensor, but it costs the root only a fraction of a bit in each beat.

We first took the floor from whatever cursor the depot was shown. But a hub's cursor can be ahead of the root's, which
is how a `chaos` run found a restored depot rejecting 1,107 readings that the root never covered. Until the root has
frozen the cursor, the depot now answers 503 for readings that may fall below it.

## A query that the depot never heard of

A new query learns a depot's earlier readings from its log. If the log is lost first, the windows in which the depot was
already covered can never be known, and are held for good. In seed 42027, a hub that was short of budget went on
forwarding a depot under its old layout. A window had therefore *ended* before `reset_at`, and the promises make no
exception for such a window.

| Option | Why not, or why |
|---|---|
| Count the depot's readings as gone in that query | `sources` says that they are covered, so the row would be wrong. |
| Move `since` | It never moves. |
| Have the hub hold depots whose layout is old | A hub that is cut off does not know that it is. |
| Refuse all progress under an old layout | Every query change would recall every depot. |
| **Refuse only a report that passes the end of the query's first window** | Chosen. The root takes the cohort away from that hub, as after a crash, and the depots start again at the root's cursors. A hub has at least 10 s to learn of a query first. |

So only windows that were open at `reset_at` can be lost, unless the root's clock is behind and starts a query in the
past. Our first test paused the hub, and passed without the fix. It now cuts the hub off just before the window ends.

## A hub that is only between links

If a depot with a lost disk was looked up while its hub had no link to the root, the root treated the whole cohort as
having lost its hub. We wrongly blamed this for [a depot that waited 200 s](lobby.md), but a test showed that
it was a real bug too. The root now waits for such a hub until it has been silent for 15 s or has no other members left.

## A late report from the disk before

After a reset, and at first start, the root's cursor has no mark, so an empty disk is welcomed at it and takes readings at once. If the
disk before it had reported from that same cursor through a hub that was slow, that report could still be applied. The new disk was then reset too,
and late readings that it had acknowledged fell below the new floor. The simulation met this in about one seed in 50,000.

Having an empty depot wait for the root's confirmation would have slowed every first start. Instead, admitting a process at such a cursor withdraws every
other's leave to be adopted. If another is already a hub's member at a cursor with no mark, that hub's depots are recalled.
