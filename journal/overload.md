# A busy root must not make work for itself

**Problem.** At twenty times Coldway, a start in which all 30,000 depots arrived at once never finished. Half of them were
stale and half were away from home, minutes later. The root was too busy to finish a move, so it gave the move up and made it again.

**Choice.** All work that is not a report has a limit for each tick, and the limits shrink while the leader is *behind*, which
is when commands queue there or at a root that forwards them. A hub may be silent for 10 s meanwhile.

**What decided it.** The same start now takes 24 s. [The runs](runs/nation.md) also hold the leader to half its
processor time for a minute, and all is current 8 s later. **Taking every depot back after an outage still takes 40 s**, against an aim of 15.

## What the profile showed

We had guessed that storms were expensive because of syncs and reports. They were not the cause.

| Cause | Cure |
|---|---|
| Reviews of allowances took 21 to 29% of the applying thread. They come with each tick, so a root that was behind did as many as ever. | Half as many for unsettled cells, and a tenth of all while behind. |
| Each event from a hub looked at all 800 accounts of credit. | Only when that hub is low. The rest wait for a tick. |
| Moves were unlimited, and each compiled a config with a cold compiler. That was 60% of the leader's time. | At most 3,000 under way, or 600 while behind. About 120 depots are called home in a tick. Compilers are kept. |
| Hubs that were waiting for a slow root seemed silent, so their depots were moved. | Silence counts only after 10 s while the leader is behind. At first it did not count at all, and a paused hub kept its depots for up to 54 s when commits took 3 to 4 s. |
| Frames for screens and rounds of alarms came at a fixed pace. | Each rests in proportion to how long the last took, for up to 2 s and 4 s. |
| After two elections nearly all hubs were linked to one follower. It forwards one batch at a time, so the queue was there, and the leader thought itself idle. | An event that has waited 2 s also counts as being behind. Hubs are still not spread over the roots again. |
| Threads queued for the allocator's few heaps. | A root has eight. Sixteen held more free memory. |

The price is that a hub which hangs while the leader is behind is found late, and that an alarm may then be 3 s later.

## The test was wrong once

Our first way to starve a root read its time from `/proc`, in steps of 10 ms, and stopped it for seconds together. That tests
elections, not overload. `scale --starve` now reads the process's own clock each millisecond. The ration is the same. Under the first, 60 hubs
saw 196 moves and took 16.6 s to recover.
