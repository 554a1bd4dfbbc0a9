# Covered log that nobody holds

**Status.** It stands. [Bugs since](bugs/by-decision.md#holes).

**Problem.** [A rebase](rebase.md) needs a copy, and every copy can be lost or out of reach. A depot with a path must be current within 30 s, so it cannot wait for ever. The 3,700 lines that rebases replaced all began as
such a fallback, and grew by one guess at a time. So this one is to stay crude: a change may make holes rarer, and may not narrow their doubt.

## What a hole does

| It is needed for | Then |
|---|---|
| Nothing yet | The alarm `hole`, for a week. It is tried again at each new link, and every five minutes |
| Judging a reading | The reading is pending. That goes for any that is no newer than its sensor's last at the hole's end, or than the depot's newest if that is not known |
| The values at the root's cursor, or a new query's | A break. The root drops the depot's values, and the log gets a `Break` record |
| Nothing, since it had yet to count | It is no hole, but a loss, and is listed |

## The root breaks first

The first design had the depot log a `Break` and then report it. A clone that has the stretch might meanwhile open at the same cursor, with values that the root is about to drop. So the depot only says that it cannot open, as it did for a reset.
The root moves its cursor by a millisecond, with the same mark, in the command that drops the values. Every disk that is welcomed at that cursor logs a `Break` there, whether or not it has the hole. A log with a break that the root does not know, as after a restore, does not fit and is rebased.

A `Break` empties the checkpoint: each sensor's last reading, and every fact. Otherwise a disk with the stretch and one without would differ from then on, under one mark. What must outlast it is logged again with it:
pending readings, how far stays have been released, and a migrated log's own numbers.

## How long one old reading holds up its batch

| Option | Against |
|---|---|
| 503 until the gap has come | A depot with no link would refuse a gateway's live readings for days, if it resends its buffer with them |
| Pending at once | After a wipe every resent reading would be logged twice more, as pending and as resolved, and the gateway would never see `duplicate` |
| **503 for up to 15 s while linked, and then pending** | Both paths have to work |

Fifteen seconds outlasts the twelve that make a hole.

## The last week is fetched unasked

A pure cache fetches only on a miss. But with no archive, hubs hold the only other copy, and for seven days. A depot that was rebuilt and then waited would find a hole on the eighth, and damage to covered readings would go the same way.
A week of a Coldway depot is about 4 MB, once for each lost disk. Older log is fetched only on a miss, an hour at a time from the newest, so one reading from a month ago fetches the month.
Fetching only the blocks that hold its time would be cheaper, but the result could not be put in the log, which needs a checkpoint to replay from. That would be a second way to judge a reading.

## What is thrown away

Records after a hole that follow no checkpoint cannot be replayed, since nobody knows their `previous`. They are dropped, though a hub has them, and the hole runs to the cursor. Using them to spare a few readings from being pending is just the kind of narrowing that is refused.

## What went wrong

A depot with five damaged stretches ahead of its cursor waited for each. The fetcher asks one thing at a time, so the waits added up to over 30 s (seed 124). It now waits only for the first. Copies are made in order, so a later stretch is rarely held if that one is not, and then it comes back as a stray.

The waits still added up where one fetch led to another, as when a loss is listed and the values at the cursor then need an older gap (seeds 769 and 848). A fetch that starts just after a hole has been waited out now asks each hub once, and does not wait again.

A hole's end has no checkpoint, so the test of whether a break had been logged could never pass, and the depot logged one every 8 ms. No seed had a hole yet. The first story of one found it.

An image's last log time is normally fetched again, since the true log may have had a second batch in that millisecond. Before a hole nobody can supply it, so its readings turned pending though they had counted (seeds 398 and 519). There the image now keeps it.
If there was a second batch, the hole can never be closed entirely, and what it may hold waits for an operator.

An image from before a hole can have a year of readings in doubt, and pending readings are held in memory. Once 500,000 are pending, further branches that hold nothing newer than the hole stay on the disk unoffered, until there is room.

## An image from an earlier boot

A cursor's mark names only its last boot. With every copy gone, an image from before a restart could not tell that it was the start of the covered log. All of it went into the hole: its readings were pending, and were not archived.
That failed 3 of 4,000 seeds (248, 1412 and 500938).

| Option | Against |
|---|---|
| Take any image that ends before the cursor for its start | A guess. A clone's own readings would pass for counted, and be lost |
| The root keeps the last mark that it saw of each boot. Nothing new goes up | It misses what a boot logged after its last report, and every boot that had no link |
| The cursor carries the end of the boot before | Every cursor grows by 16 bytes in memory, and two restarts in one outage still hide the first |
| **Reports tell the ends of boots, as they tell losses, and the root keeps the last 32** | About 12 bytes of ingress for each restart, and up to 512 bytes of the root's memory for each depot. Both are worked out, and not measured |

Only the last was built. It narrows no doubt about a hole: it keeps a fact, by which less is in the hole. Welcomes carry those ends only for a depot that has had a break, and then for good, since the same image may be put back again.

Seed 398 was listed with these, and has [another cause](bugs/an-images-last-batch-goes-into-a-hole.md). A rebuild from totals gives up the image's last log time before anyone knows that a hole follows.
To keep it always would make an ordinary gap unfillable whenever an image was made between two batches of one millisecond, which is the worse fault.

## Asking slow hubs

Asks went to one hub at a time, so a round cost the sum of their searches. With five hubs whose disks take up to a second, a depot with two holes was stale for over 30 s. Now, once one hub has searched in vain, the others are asked together, and it is current after 22.1 s (one simulated run).
Twelve of those seconds are the wait that defines a hole. Each further hub answers with at most 1,000 bytes, so a slow link is not flooded. To ask all from the start would fetch every piece several times.

I had expected that to cure seed 1498, and it did not. That depot has five damaged stretches, and each takes its own rounds. It [stays open](../docs/known-issues/stuck-or-late/a-depot-that-waits-out-holes-is-stale-for-over-30-s-if-its-hubs-are-slow.md).
