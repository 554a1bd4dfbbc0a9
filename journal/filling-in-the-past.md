# A new query's past rides on ordinary reports, with a hub's depots in step

**Status.** It stands. [Bugs since](bugs/by-decision.md#filling-in-the-past).

**Problem.** A new query began empty, though depots have the readings. Its past must come out of spare budget, make no depot stale, and survive
every move and fault half done.

| Option | |
|---|---|
| Send it as a backlog | Not built. A backlog holds its depot's cursor back, so the depot is stale meanwhile |
| Work it out from the archive, at a hub | Not built. The archive is optional and a minute behind, so late readings would need a second way to be counted once |
| **A frontier in the cursor** | To the depot it is a `since` that moves back. Its values at a cursor are still a function of its log, so moves, restarts and rebases need no new rule |

The root shows null coverage for a depot in the windows beyond its frontier. A sliding row has one coverage for all its windows, so a depot joins it whole.

## Pacing

Two were built, and run under `bench chaos --hubs 3 --seconds 240`. Its last change adds a query with 30 past windows of 12 groups, 41 s before the
end, when traffic is above the mark for spare budget on average.

| Option | Until every depot was in the three shown windows | Past rows unsettled at the end |
|---|---|---|
| Each depot earns so many entries with each report (3032c2fe) | 21 s | 338 of about 360, and 302 in a second run |
| **The hub grants all its depots the same windows** | 6.8 s | None, in one run |

**The wrong guess** was that entries are the cost. Only the hub's uplink counts, and entries for one cell merge there if they come in one beat. Depots
of different sizes drifted apart at once, so none merged, and each cursor was spelt out in full. In step, a shared cell is paid for once, and a cursor
is coded as its neighbour's. The simulator missed it because its hubs have a few depots each.

**What is left.** Queries are filled in one after another, so a long past delays the next query's. A hub counts every cell as an entry in every window, so
a sparse query is about as slow as a dense one. A sliding past of over 600 entries at one depot does go as a backlog.
