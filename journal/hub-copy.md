# How a hub waits for its disk, and finds what it lacks

**Status.** It stands. [Bugs since](bugs/by-decision.md#hub-copy).

**The problem.** A report's records must be on a hub's disk, and on a second if one can be reached, before the root counts them. But no answer may depend on a disk,
the hub's loop must not block, and nothing may look at every depot for each event. [The store](hub-store.md) is another entry.

## Where the report waits

| Option | Why, or why not |
|---|---|
| Take the report in at once, and hold the hub's own report until all is durable | At a large hub some depot's write is always in flight, so the hub waits its longest in every beat, or some `copied_to` trails in every beat |
| Take it in at once, and report each member's last durable cursor | A member would need its intervals and entries at two cursors |
| **Hold the depot's report before the rest of the hub hears it,** with the link's later messages behind it | To the protocol that is only a slower link, which it already survives. No member's state changed |

The wait ends when the hub's own disk has answered and a watcher has the records, or after 250 ms. A disk or watcher that is already that late is not waited for, so a hung one costs one wait.

**"Only a slower link" was too hopeful.** It is safe, but a depot whose reports miss the hub's gathering in every beat is overdue, and is moved. With a beat of 1 s and 200 ms each way, the wait did that to all
depots at once. They were moved back and forth, each adoption was refused because a held report had moved the cursor, and they went stale: seeds 47 and 138 of the first 1,000. A slow disk would have done the same on
real cellular links. So the wait now also ends with the gathering, though it always gives a disk 50 ms. `waiting_for_disks_makes_no_far_depot_miss_its_beat` shows it.

## When the second disk is slow

At first `copied_to` moved once *any* disk had the records, and the wait only made a second copy likely. A watcher that took over 250 ms was in reach, and yet `copied_to` passed with one copy.
No judge counted copies except at rest. Three demands meet here: a second copy whenever one can be reached, `copied_to` equal to `covered_to`, and no stale depot with a path.

| Give up | For | Against |
|---|---|---|
| The second copy, as before | Nothing trails | The number then says something false, and someone may wipe a disk on its word |
| Freshness: hold the report until both have it | Both of the copy's demands hold | Answers would depend on a disk. It is what moved depots back and forth, above |
| **Equality** | Late, and never wrong. A watcher with unanswered pushes is a backlog of a kind | `copied_to` trails by a beat or two |

To make that rare, a report now waits to the end of the gathering and not 250 ms, which covers a lost wired packet. "In reach" is a fact that the hub has: it has heard the watcher within 0.9 s, and has been
owed no answer for 5 s. For that a watcher now asks for its echo even while it is being pushed to. Two more ways to one copy went too. A survey that found records in the hub's own store took them as copied, and a
watcher with 4 MB unanswered was passed over. The first still holds for a depot's first two days, which would otherwise start again with each session.

## Who keeps account

Nobody but the store. A depot that remembered what it had sent would be wrong after a hub's lost disk, and so would a hub that remembered what its watcher had.

- At each session the hub asks its store what is lacking of the log at the cursor, and asks the depot for that. It does so again when the store has lost something.
- A watcher does the same whenever a push does not carry on from the last, or it is told a depot's mark.
- `copied_to` starts from the welcome's, and moves over ranges of log time that a disk has taken whole. Within a session the log fits the cursor, so times are enough, and the cursor needs no second mark.
- On the wire, a `copied_to` that has kept up is part of the guess that makes a cursor one flag.

**A watcher's disk counts.** If the hub's own is full, `copied_to` goes on. So the root cannot see that fault in `copied_to`, and the hub says it among its facts, which are sent only when they change.

**Only a home hub asks for two days.** A fallback asks from `copied_to`, or from what is archived. Otherwise each failover would cost every depot 1.2 MB or more.

## What the simulator found

Its judge reads each depot's own disk whenever that reports, and notes each write that a hub's disk takes. What the plan then destroys is struck off. It does not ask a hub or a root what was lost.

| Found | Fix |
|---|---|
| A depot came home with records that its home already had, as a watcher of the fallback. Nothing was pushed, so the home's own watchers never got them. 4 of 200 seeds | Watchers are told each depot's mark when its session opens |
| The first ask waited for the store's survey, and nothing woke it. A depot that was told to hold sent no further report for 113 s | The survey's answer asks |
| I took a depot's home from its hello, which is not repeated when the fleet gives it another | It comes from the root's word |
| A write failed on the hub's own disk, and waited for a watcher that was cut off. `copied_to` stood still for as long as that link stayed open. 2 of the second 1,000 seeds | After 5 s the records are asked for again |
| A watcher asked while the hub's store could not be read, or before the hub had those records from a hub that it watches. It took "none" for final. 2 more | The hub tells it the mark again |
| A read that failed once was a lack, which a watcher took for final. Seed 102591 | It is a failure, and is asked for again |
| A hub that became the home of its guest was never told, and kept only the end of its log. Seed 101379 | The root tells it |
| A depot fetched a gap, had no room to write it, and took it for a hole. Its next welcome then broke. Seed 100936 | It waits for room |
| A reset moves the cursor on by 1 ms with no report, which left `copied_to` behind | It moves with it |
| A watcher that started a moment before its hub was refused, and dialled again after 2.5 s. Until then `copied_to` went on with one copy. Not the judge but a system test found it, on a busy machine | A hub that is not listening is dialled every 100 ms, which costs a SYN. One that answers and then closes is still left for 2.5 s |

Two bugs are planted in `crates/sim/planted`. A journal that is not synced is caught by the first seed, and a failed write that is taken for a copy by the second.

The new packets redraw every seed. Four seeds no longer showed their known issues. Three cases turned out to have held by a lucky draw: a "slow" hub whose delay was sometimes under the limit,
totals that happened to be saved past the damage, and an attack that happened to reach the first depot. One more needed other latencies to show its known issue.

## What it costs

`bench --hubs 3 --cellular --no-rules`, which has 113 depots, in release builds. Release 0.3.0 and this ran side by side, on a shared machine of 32 cores at a load of 60 to 110.
The other changes since 0.3.0 are in these figures too. Depots still sent their readings a second time for the archive.

| | 0.3.0 | With the copy |
|---|---|---|
| `calm`, 90 s, seeds 1 to 3: lag p99, ms | 2,570; 2,612; 2,575 | 2,640; 2,570; 2,613 |
| Steady ingress, % of raw | 0.267; 0.270; 0.267 | 0.280; 0.273; 0.259 |
| Steady uplink, B/s | 107.6; 107.5; 106.3 | 124.8; 120.0; 120.8 |
| The busiest hub's cores | 0.013; 0.014; 0.015 | 0.022; 0.022; 0.024 |
| Its memory, MB | 43; 43; 43 | 53; 52; 52 |
| `reparent`, 130 s, seeds 1 and 2: recovery, ms | 1,251; 1,036 | 1,128; 1,398 |
| Steady ingress, % of raw | 0.479; 0.488 | 0.491; 0.492 |
| Steady uplink, B/s | 169; 176 | 188; 195 |

Lag and ingress are within the noise. `copied_to` differed from `covered_to` in none of the calm runs' states of a current depot, and in about 1 in 7,000 in one of the others.

**A hub takes 60% more processor.** I did not profile that. Each push, acknowledgement and reply from the store is one more event, and every event still walks all of a hub's links in the older code. The copy itself walks none.
Taking waiting events together should therefore help the copy too.

`chaos --hubs 3 --seconds 200` passed with seed 1. With seed 2 my own closing check failed for one depot that had been given an old disk. Such a depot shows some readings at the log times at which they count,
and hubs have them at those at which they were logged. The check now leaves out log times for a depot that was reset, and that seed then passed.

## Next

- A hub refills a lost disk from its depots, over cellular links. Its watchers have the same records, and the link to them already has the messages, in the other direction.
- For the same reason a depot that goes home after a failover sends that stretch twice, unless its home watches the fallback.
- `scale` and `traffic` run their hubs without a store, so 3,000 depots have been tried on the store alone, and not on a whole hub.
- With 200 ms each way, adoptions can be refused several times in a row because the old hub's reports keep moving the cursor. Seed 755 showed that, until another change redrew it. A held report may make it likelier,
  since it goes up after its depot has left. Dropping it when the link's next message ends the session is untried.
- A hub that nobody watches has the only copy, and no alarm says so.
- After damage to the end of a log, a boot can give one mark to other records. The store keeps both, and may give either. That ends when every such cut starts a new boot.
