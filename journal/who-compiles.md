# The root compiles queries, and hubs and depots see only layouts

**Status.** It stands.

**Problem.** Queries and the fleet change while depots are offline. Yet a depot that moves must reproduce *exactly* the
values that it reported earlier, under whatever queries it had then.

**Choice.** The root compiles the queries into a *layout* for each depot: a numbered list of what that depot must
compute.

**What decided it.** This was decided by argument, before we knew [what layouts cost at twenty times Coldway's
size](compiling-layouts.md).

| Option | Why not, or why |
|---|---|
| Every node reads the fleet files and parses the SQL | 1,541 copies to keep in step, and group names on the wire. A hub's copy of the sensor list alone would cost more in acknowledgements than a minute of its budget. |
| Send SQL and labels down, and keep every past version | A query change is a few hundred bytes, but every node needs the compiler and a history. |
| **The root sends each depot a compiled layout** | Chosen. Cells are small numbers, identical cells are found once, and hubs and depots need no configuration but addresses and a certificate. |

One layout serves for all earlier versions, because nothing in it is ever renumbered or relabelled: each sensor and each
cell says from which version it applies, and the cursor says which version it covers. The price is that a sensor cannot
be relabelled or moved. It is retired, and added under a new name.

A windowed query that is added later starts with the *next* window. The current one could be filled from the logs, but

A windowed query that is added later starts with the *next* window. The current one could be filled from the logs, but a
depot that lost its disk during it could never be exact, and the row would have to be held for good.
