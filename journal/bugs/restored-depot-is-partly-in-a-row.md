# A row that covered none of a restored depot included some of it

**Found by** seeds 756 and 1022.

**How it showed.** Just after a restore, a row of a new query over `latest` gave a depot's coverage as null, and counted its sensors.

**Cause.** Such a query leaves out the sensors that were retired before it. A depot that catches up passes cursors at which they still worked. The roots then said that the row covered none of it, but its hub still added the other sensors in.

**Tried, and taken out.** A field of the cursor named the first version whose queries over `latest` the depot was no part of, and hubs and roots kept it out of those as they do while it looks back. Both plans then passed.
But `Cursor` is stored in a place that is never converted, so it can gain no field. That place must first get a type of its own.

**Test.** The kept plans of both seeds.
