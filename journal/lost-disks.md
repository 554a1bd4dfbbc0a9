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

## A depot that waited though its hub was well

In the second two-hour run, d0860 came back from an old copy and stayed stale for 200 s, until another depot of its hub
returned. That wait is allowed only if the hub was lost too. It was not, so something had made an orphan of its cohort.

**My first guess was wrong.** I blamed `doom`, which orphaned a whole cohort if a lost depot was looked up while its hub had
no link. But the record shows no lost depot in that cohort at the time. The logs show something else: in the millisecond in which h16
found a new leader, it hung up on all its depots. So did h11, and no other hub. Both had been cut off from the roots a few
minutes before, and restarted since.

A root that does not lead holds each hub's hello, to answer it on winning an election. The hub had closed that idle link during
the cut, so the root never knew. It replayed the hello of a run that was over, took it for a restart, and orphaned the living run's
cohort. By the same sign in the logs, that happened to 6 hubs in 94 changes of leader. It cost each a full adoption, when budget was shortest.

| Option | Why not, or why |
|---|---|
| Keep idle links alive, to notice their end | Bytes for ever, and a race remains. |
| Number a hub's runs | A hub keeps nothing on disk that it can trust, nor a clock. |
| Refuse runs that have been replaced | A dead run that never reached a leader would replace the living one, which could then never return. |
| **Keep a hub's last call only, and turn it away if another run was greeted since it came** | Chosen. A follower can tell that from its own copy of the state. A mistake costs one redial. |

The simulation had missed it twice over. It had its own copy of the holding code, where it now runs the real
[`Lobby`](../crates/protocol/src/root/lobby.rs). And it excused a lost depot whenever any other was away. Now a hub that may have spoken
for it must also have been down, or out of the leader's reach, since its last covered report. That found nothing more. But it is a weak
net: with `doom` made to orphan every cohort at once, a hand-written plan failed, and none of 1,000 seeds did.

The guess was a real bug too, as a test showed, so `doom` now waits for a hub that is between links, until it has been silent for 15 s or
has no other members left. My first tests of both passed without the mends: the hub redialled before the election, and a cut hid the end of its link.
