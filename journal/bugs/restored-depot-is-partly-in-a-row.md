# A row that covered none of a restored depot included some of it

**Found by** seeds 756 and 1022.

**How it showed.** Just after a restore, a row of a new query over `latest` gave a depot's coverage as null, and counted its sensors.

**Cause.** Such a query leaves out the sensors that were retired before it. A depot that catches up passes cursors at which they still worked. The roots then said that the row covered none of it, but its hub still added the other sensors in.

**Tried, and taken out.** A field of the cursor named the first version whose queries over `latest` the depot was no part of, and hubs and roots kept it out of those as they do while it looks back. Both plans then passed.
But `Cursor` is stored in a place that is never converted, so it can gain no field. That place must first get a type of its own.

**Test.** The kept plans of both seeds.

## Fixed in 0.6

That place is the head of a depot's totals, where a hub needs only a cursor's first four fields. It now reads no more than those, so the cursor could gain one. Only the root can know it, and only once: the retirements that a cursor lacks are all in the catalog when the epoch begins.
So the root sets `left_out` then, with the first version that the depot is no part of and the fleet at which that ends. The depot only drops it, and `Covered::has_query` is the one place that reads it, for hubs and roots alike.

| Option | Why not |
|---|---|
| Hold the row, as the design had it | One depot that goes away half way through its catching up would hold every other's part of each such row |
| Have the depot keep its cursor's version back | Its windows and rules would then be left out too |
| Have the depot leave the values out | One measure may feed an old query and a new one |
| Let no step end there | A step must end where a rule does, and a long catch-up is many steps |

The plans of 756, 1022 and 792 passed under 0, 3 and 7 of 24 timings, and now pass under all.
