# Followers that held hubs' greetings

> **Replaced.** Last present at 523ac1b. Any root now takes a hub's link and forwards it to the leader, so that an
> election keeps every link. The code called this the "lobby".

**Problem.** Each hub [kept an idle link to every root](governor.md), and a follower held the hub's greeting so that it
could answer on winning an election. But a held greeting could come from a process of that hub that had since ended. In
[the second two-hour run](../runs/two-hours.md#the-second-run), depot d0860 came back from an old copy of its disk and
stayed stale for 200 s, though its hub was well.

**Choice.** A follower kept only a hub's last call, and turned it away if another process of that hub had been greeted
since.

**What decided it.** By the logs, a dead process's greeting was replayed for 6 hubs in 94 changes of leader. Each time
cost a full adoption, just when budget was shortest. A mistake under the new rule cost only one redial.

## Finding the cause

The depot had waited until another depot of its hub returned. [That wait](lost-disks.md) is allowed only if the hub
was lost too, so something had taken the cohort away from a living hub.

**Our first guess was wrong.** We blamed the code that did just that if a depot with a lost disk was looked up while its
hub had no link. That was [a real bug too](lost-disks.md#a-hub-that-is-only-between-links), but the record shows no
lost depot in that cohort at the time.

The logs showed that h16 hung up on all its depots in the millisecond in which it found a new leader. So did h11, and no
other hub. Both had been cut off from the roots a few minutes before, and had restarted since. Each had closed its idle
link during the cut, so the follower never knew. On becoming leader, it replayed the old greeting, took it for a
restart, and took the cohort away from the living process.

| Option | Verdict |
|---|---|
| Keep idle links alive, to notice their end | That costs bytes for ever, and a race remains. |
| Number a hub's starts | A hub has neither a disk nor a clock that it can trust. |
| Refuse processes that have been replaced | A dead process that never reached a leader would replace the living one, which could then never return. |
| **Keep only the last call, and turn it away if another process was greeted since** | Chosen. A follower can tell that from its own copy of the state. |

## Why the tests missed it

The simulation had its own copy of the holding code, and was changed to run the real one. It also excused a depot with a
lost disk whenever any other depot was away. We narrowed that to hubs that had been down, or out of the leader's reach,
since the depot's last covered report. That found nothing more, but it is a weak check: with a bug planted that took
every cohort from its hub at once, a hand-written plan failed, and none of 1,000 seeds did.

Our first tests of both bugs passed without the fixes. In one the hub redialled before the election, and in the other a
cut hid the end of its link.
