# A change of fleet is worked out once, before it is committed

**Status.** It stands. It takes the next step of [making a change cost what it touches](cost-follows-the-change.md).

## The problem

In [the run on many machines](where-the-time-goes.md), relabelling 1,000 sensors took 12.3 s to answer, and no root spoke for 4.4 s. One root tried the change on a copy, and then every root did the same work again while it held the state.
Three roots with the national fleet and no hubs showed it on one busy machine: each such change ended every stream, since read barriers give up after 1.5 s.

A third of the applying thread's time went on merging the rows into the catalog, and nearly half on compiling its share of the 1,000 depots.

## Options

| Option | Outcome |
|---|---|
| Amend a touched depot's outline for the sensors that were added | Not built. Its head must still be hashed whole, so by the profile it saves about two thirds. And a large edit would still stop the roots |
| Send the trial's outlines with the command | About 30 kB a store, through the log and the vault |
| Apply on a copy, and let readers have the old state meanwhile | Streams would last, but reports would wait as long |
| Date the change when it is tried, and keep all of the trial | `moved_at` must be later than any covered reading, and depots read kept messages by the change's time. Both would be seconds too early |
| Announce the change in the log | Twice the bytes, and a replay would start trials of its own |
| **Every root tries it, and keeps what does not depend on the time** | Chosen |

The state and its copies share the *findings* for one change on one catalog: the merged catalog, the audit's fields, the outlines and the index of groups. Applying takes them, or works them out if they are missing, by the same code.
Only two parts of a layout depend on the time, its stays and its history. Both are near the end of its head, so an outline keeps its two hashers part way, and no digest changed.
A property test tries each change at another time, and compares the state, the index and each signed hash with those of a root that never tried it.

The other roots try the change at the same time as the one that was asked, which waits for them no longer than it took itself. Trying in turn would keep an abort to one root, but double the wait.
Queries and rules are still tried at one root only. They bring text to parse, and their starts depend on the time and on cursors.

## Figures

`fleet_costs`, for the national fleet, in core-seconds. The host had a load of over 100 on 32 cores, so its other times say little. Single runs.

| | Before | After | What gained it |
|---|---|---|---|
| 1,000 sensors: applying, while reports wait | 4.78 | **0.17** | The findings |
| ... trying | 4.68 | 2.53 | Rules, below |
| A new rule: applying | 6.47 | 2.58 | Rules |
| A new column: applying | 7.77 | 3.53 | Rules. Only depots whose sensors change have findings |
| Restoring a snapshot | 26.0 | 15.1 | Rules |
| Reading the folder | 18.4, in 16.8 s | 14.0, in 11.7 s | Sorted hashes to find repeated names, lineages on all cores, and no index of rows for an empty catalog |
| Checking a founding; applying it | 21.5; 23.8 | 14.4; 17.8 | Rules |

**Rules were 45% of compiling a layout.** Each class of sensors looked up a whole predicate under each rule, and each sensor searched the monitors. The table now holds numbers, and a plain sensor follows the last of its class. A store compiles in 0.6 ms, from 1.8.

With three real roots, streams lasted through each of three such changes, with silences of 0.8 to 1.5 s at a load of 125 to 160. Before, none of nine lasted.

## What we had missed

A snapshot is due when applying has taken long enough, since a replay takes as long. A change that had been tried now seemed cheap, so a root that restarted after three of them used 34 core-seconds where 15 restore its snapshot. The trial's time now counts too.

## What still stands in the way

These are from the profiles of the run on many machines, and nothing was built for them.

| | Where its time went | Next |
|---|---|---|
| A restart, 39 s | 3 s reading, 7 s compiling, 3 s for groups and totals on one thread, and 24 s applying about 110 s of log. Only the compiling is now shorter | Even when calm, 45% of applying was adoptions, so catching up follows the number of moves. Reports are cache misses all over, with no hot spot. A snapshot is half unchanged catalog. Saved apart, snapshots could be frequent, and a replay short |
| The leader's death, 3.3 s | 0.75 s to elect. The largest hub had its sync 1.2 s later, and its depots were covered 0.4 to 1.2 s after that | A sync on a new link has nothing to be coded against. A third of the hubs' took 1.1 core-seconds, 45% of it deflating at level 6. A lower level for large ones would save the largest about 0.1 s, at some bytes |
| A query or a rule | Still tried and then applied, 1.0 and 2.6 core-seconds each time | Findings for these would have to rest on the query's start, and not on its text |
