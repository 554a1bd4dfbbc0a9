# A large hub staggers its welcomes, and keeps its sums

**Status.** The sums stand. [Amendments](amendments.md) and [one queue of work](a-hub-always-answers.md) have replaced the stagger.

**Problem.** [The national fleet](runs/national.md) did not finish starting on 32 cores, and at half its size two edits made 3,664 depots stale.

## The start

We suspected a bug in the four depots that were never current, perhaps those of 20,000 sensors. One such depot, run as a process, was adopted in a second and used under 2% of a core with its hub.
A run that printed more showed that the fleet did start, with 49 depots stale at 125 s. The machine was then full, so the rig's depots reported up to 11 s late, were moved for it, and added to the load.

A profile of two hubs put about two fifths of their time in adding up every member for every report. Five members in six are quiet, and one in fifty of those has spoken since the last beat.
A hub also reports out of turn for each backlog that it publishes. By the workload's arithmetic the largest has 1.3 of those a second.

| Option | Against |
|---|---|
| Subtract a member's old part, and add its new | A window's maximum cannot be subtracted, and each of a dozen writers would have to remember |
| Keep the sums of fixed groups | Of groups of 32, nearly half change in each beat |
| **Group quiet members by when they reported, and add up a group again if any member's pointers have changed** | Each report still compares every member, and works out its ceilings |

Only the last was built ([`subtotals.rs`](../crates/hub/src/cohort/subtotals.rs)). A test holds the members that are added up to under a third, and the simulator's scripts did not change.
Workers spent nearly a quarter of their time looking for work, so a hub now starts them at 384 members and not 160.

| While 100 hubs start, one run each | Hubs' cores | Depots late, p99 | Moves | Turned stale | Finished |
|---|---|---|---|---|---|
| Before | 10.7 | 2.5 s | 4,380 | 12,761 | No |
| With mimalloc in the rig, and its depots at a niceness of 10 | 11.8 | 4.0 s | 5,398 | 20,583 | No |
| With both changes to the hub, and a niceness of 3 | 7.9 | 0.13 s | 915 | 115 | Yes |

The changes in a row were not timed apart. The second row gained nothing overall, though an event's wait for a hub fell from 1.5 to 0.3 s at p99.

## Edits

Any change of the fleet gives every depot a new config, since a layout names the fleet's version. We had guessed that taking up the revisions was the cost. In a profile of one hub it was a twentieth of its thread.
Decoding whole configs was three tenths, and encoding welcomes a fifth.

- **To take up a few revisions in each beat** was our first plan. But a depot that passes the end of a new query's first window without it has its whole cohort recalled, and that can be 10 s away.
- **So all are taken up at once, and only the welcomes wait** (`stagger.rs`). To the protocol that is a slow link. A quiet depot that speaks meanwhile goes first, since it may have an excursion.
- The rig had also put all of a root's chunks ahead of a hub's other events, which no real link does.

**This was not enough at the full size,** where a new query still made 2,767 depots stale at once. The half-size run was not repeated, so the gain is not known.
