# A busy root must not make work for itself

**Status.** It stands. [Bugs since](bugs/by-decision.md#overload).

**Problem.** At twenty times Coldway, a start in which all 30,000 depots arrived at once never finished. Half of them were
stale and half were away from home, minutes later. The root was too busy to finish a move, so it gave the move up and made it again.

**Choice.** All work that is not a report has a limit for each tick, and the limits shrink while the leader is *behind*, which
is when commands queue there or at a root that forwards them. A hub may be silent for 10 s meanwhile.

**What decided it.** The same start now takes 24 s. [The runs](runs/nation.md) also hold the leader to half its
processor time for a minute, and all is current 8 s later. **Taking every depot back after an outage [still takes 27 s or more](#after-an-outage)**, against an aim of 15.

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

## After an outage

A depot that comes back to its own hub costs the root only a report. Two things turned such returns into moves, each with a config and a sync.

| Cause | Cure | Price |
|---|---|---|
| Each hub parked one absent depot every 10 s, which is 4,800 in a minute's outage at twenty times Coldway. | A hub parks nobody while all its depots are away, or for 10 s after. | If it dies meanwhile, and some depots then stay away, [a row can be held](../docs/api.md#held-rows-and-clocks). |
| A depot that was slow to report at home, as thousands are, was moved to a fallback that it had also reached. | A depot that is stale already is left 4 s to reach its own hub. | If it cannot reach that hub at all, it is stale for about 3 s longer. |

We measured these with `scale --hubs 160 --queries 1000 --outage SECONDS`, on machines of 8 cores. Its depots reach home and a fallback in the same instant, so it has more
needless moves than a real network. The first three lines are from three machines, which differ in speed.

| Build | Outage | The root's processor time in the 30 s after | Moves | Recovery |
|---|---|---|---|---|
| Before | 60 s | 27 s | 2,899 | 10.2 s |
| No parking | 60 s | 17 s | 4,764 | 5.0 s |
| Both, on a machine half as fast | 60 s | 23 s | 1,926 | 16.1 s |
| No parking, on each of three machines | 20 s | 34, 30, 25 s | 3,966, 4,900, 4,824 | 14.4, 8.8, 4.4 s |
| Both, on the same three | 20 s | 26, 17, 15 s | 1,907, 725, 684 | 12.1, 5.8, 8.0 s |

**The second cure did not shorten recovery here.** We kept it because it saves a third of the root's time, which is what runs out in a larger fleet. With both,
[twenty times Coldway](runs/nation.md#on-256-machines) recovered in 27 s once, and in 61 s when a follower fell behind. Earlier builds, on other machines, took 34 and 40 s.

## The test was wrong once

Our first way to starve a root read its time from `/proc`, in steps of 10 ms, and stopped it for seconds together. That tests
elections, not overload. `scale --starve` now reads the process's own clock each millisecond. The ration is the same. Under the first, 60 hubs
saw 196 moves and took 16.6 s to recover.
