# One path for every disk that does not fit

**Status.** It stands. [Bugs since](bugs/by-decision.md#rebase).

**Problem.** A lost disk, an old image, a clone, damage and a backup each left nobody knowing which readings had counted. [Floors and settlements](replaced/lost-disks.md) guessed, and each fix added a guess.
Hubs now keep [a copy](hub-copy.md), so the depot can fetch the facts. The guesses were deleted first, in a change that took a net 3,000 lines out.

**Choice.** A welcome is held until the log can go on from its cursor. If the cursor's mark is not in the log, the depot fetches the log that has it, switches to that in one write under a new boot, and offers what it left behind to ordinary intake.
Only the marks have to be exact. To leave too much behind makes more to offer, and to act on a stale welcome makes another rebase. The options below were weighed by argument, and only the chosen ones were built.

## A loss is a rebase too

| Option | Against |
|---|---|
| Leave a gap out as the evaluator reads, as before | The list of gaps was in the cursor and the note, so values depended on more than the log. A rebuilt disk would have no gap to skip. It took 271 lines |
| Log `Lost` at the end, and go on | Checkpoints after the gap still name its readings as each sensor's last |
| **Rebase to just before the gap, log `Lost`, and offer the rest at its own log times** | The rest of the outage is written again |

So the covered log never has a part that does not count, and the evaluator, the hubs and the archive need no notion of one. A move uses the same rebase, for readings that its old depot logged past it.

Only a cursor can say whether damage took anything uncovered, so nothing is listed until a welcome. That also lets the root's time end a cut that a slow clock would have ended early.

## Where an offered reading goes

One whose log time is past the cursor keeps it, so its receipt stays true. The model of the design put the others at the present, after those. They go just after the cursor instead, before those. Each sensor's readings then stay in order, so none needs a search, and runs are found exactly.
They are spread over milliseconds, 50,000 or an hour's worth to each, since no cursor can fall inside a log time.

Branches are offered before anything else is logged, even after a crash. `cases/rebuilds.rs` fails each write of a rebase in turn, by a power cut before and after it and by a full disk, and demands the same log times.

## A checkpoint knows its boots

A fetch stops at the newest saved totals. An image that is older than those never meets the fetched log, so all of it would be left behind, and offering it would fetch its whole history only to find duplicates. With no archive, all that is over a week old would turn pending.

| Option | Against |
|---|---|
| Fetch on until the two meet | A month-old image is stale for a month's log |
| Ask hubs for marks in a binary search | Some twenty round trips, and hubs keep only a week |
| **Keep the last mark of each of 256 boots in the facts** | 14 bytes a start, in every segment's head |

## How long it takes

In the simulator, with 40 sensors at 1 Hz and 75 ms each way. The log has 421,640 readings, and its last totals are nearly an hour old, which is the worst case. The image has its first 65 minutes.

| | Wide link | 16 kbit/s |
|---|---|---|
| Empty disk: current after | 3.8 s | 79 s |
| ... and has its whole log so much later, never stale | 4.5 s | 172 s |
| Image: current after | 5.1 s | 93 s |
| ... and has its whole log so much later, never stale | Under 3 s | 61 s |

I first measured 4.4 s on the slow link. The simulator limits what a node sends, and I had limited only the depot. Times that jitter were not measured.

## What went wrong

- **A log with no readings logged nothing,** so that a count of zero meant an unused disk. An image from before a relabel then fitted the cursor, and logged under a number that later queries had left out. Every log now records what it has heard at once.
- **A retired sensor has no newer number to move to.** Telling the root to put it back into later queries was one of the guesses that went. So a reading that is dated after the log heard of the retirement is pending. The depot itself would have rejected it.
- **A gap can hold a `Heard`,** and its rule then ended at the wrong place (seed 110). The checkpoint after the gap knows, and is logged again. That is done only for the first gap.
- **Damage can take a `Lost` record** before it is reported (seed 11). The facts still have it, so each rebase carries those over.
- **Fetched readings passed for fresh ones** in a log that was ahead (seed 62). They now vouch for nothing, like those from before a start.
- **The seal from before a rebase was never put back,** so a rule's end was dated by the last reading (seed 712).
- **An empty disk had no readings waiting,** so it never got a turn from an idle clone, and could take none until it had (seed 982).
- **Whether the disk is another is still a judgement.** Damage to covered log needs no `reset_at`, but an old image that is also damaged at its end looks the same. No count depends on it.
