# A busy hub keeps its depots

**Status.** It stands.

**Problem.** [The whole fleet](where-the-time-goes.md#the-bottlenecks-in-order) had 50 to 70 moves a second for minutes, with no fault. Their bytes throttled hubs, and every other phase paid for that.

## What the record showed

We had thought that busy hubs were being declared dead. But the roots' log has only 11 such lines in 31 minutes, and the hubs' logs have adoptions of 107,000 depots. So nearly all were *overdue* at a hub that was up.
Reading the judgement with that in mind gave five causes.

| Cause | Why it fed itself |
|---|---|
| A depot's age was taken when the root *applied* its hub's word, on a clock that moves each half second | A large hub's report is 1 s old on arrival. One missed gathering, which is meant to be tolerated, was then over 3.3 s |
| A report that a sync had voided was still taken as the hub's word that it had no news | Each move fences the hub that is left. So one depot's leaving could make all the others overdue |
| A hub reports 650 ms into the beat, with whatever it has read | A hub that was still reading made the rest overdue, and then made a report for each handful of stragglers, at 330 ms each |
| "Home has been well for 15 s" went by when it was last down | A depot that had left a hub that was up was called straight back, even with the budget short |
| A probe waited behind every depot's report, and nothing could answer it during a step | Adding up 3,000 members takes 1 s on a host that steals cores |

## The rig

`traffic --effort` gives a hub's step the time that it took on the machines: 1 µs a byte, and 110 µs for each member of a report. In one second of eight its host makes that threefold. `--fault overload` makes it threefold for 20 s at the first hub.
With four hubs of Coldway's size and 45 times those costs, every hub is about as busy as the largest was, and a run takes 6 s. `large-hub overload` is the same at full size.

| Run of 120 s | Before | With all but the signs of life |
|---|---|---|
| Four hubs, seed 1: moves; of those in the last 30 s; ingress at the end | 479; 66; 929 B/s | 0; 0; 261 B/s |
| Seed 2 | 1,203; 307; 920 B/s | 99; 0; 241 B/s |
| `large-hub overload`: moves | 1,467. All 489 stores left within 3 s of its start | 17 until the last 3 s, when one step of 1 s had the hub declared dead |

## Which fact tells busy from dead

| Option | Outcome |
|---|---|
| Longer timeouts | They are what a dead hub's depots wait for. Not tried |
| Judge a depot against the newest of its hub's other depots | It needs no message. But a hub with one depot, or whose every path is slow, would never lose any. Not built |
| The root infers it from the ages in reports | A hub with half its depots offline looks just the same. Not built |
| **The hub says so,** from the time that its steps take by the clock | Chosen. A failed hub cannot say it, and a deaf one has no cause to. It is said again in each busy beat, so nothing has to be taken back, and a calm network sends none |
| That word also counts as a beat | Built, and dropped. It did nothing for one long step, which is what was left |
| **Another thread gives signs of life during a long step,** while the process uses processor time | Chosen. A stopped, frozen or deadlocked hub uses none, and is left as soon as before. One that spins is left 3 s later |

A busy hub is first given a beat more, and its own depots up to 3 s beyond that, by their numbers. So one that goes on falling behind sheds a quarter for each second of lateness, with no state to keep.
None moves to a hub that is busy too.

**Costs.** A depot whose own path to a busy hub fails is moved 2 to 5 s later than before, and may be stale for a moment. A depot that was moved for a passing fault stays away for 15 s. The watchdog wakes eight times a second.

## Fewer adoptions

The largest hub's depots went to 24 fallbacks, one for each 128. An adoption costs the root's one applying thread about 30 ms, and a store costs its new hub 4.5 ms, side by side with other hubs. The sum is least with the square root of the stores over 7,
which is 8 for 477 stores. Lists are made from the count of all depots, so the rule is the root of that over 45.

A part of a cohort used to wait 450 ms for the rest, since a whole one moves without values. A cohort that is dealt among several hubs never comes whole, so its parts no longer wait.
And a shared cell is no longer reviewed at each adoption from a hub that is down: its reserve is frozen until its last depot has left, so the review could give the adopter nothing.
The design's "give the adopter its part by members" cannot be done, since the dead hub's interval keeps its whole width.
