# After a new query, a lost disk made a break

**Found by** an outside test of long runs. A monthly query with `from` was added on day 8, with no archive, and a disk was lost within the hour. Every open excursion was cut.

**Cause.** The hubs' totals lacked the query, so its open window needed the month's log, which they had dropped.

**Fix.** A hub reads the cursor at the head of the totals that it holds, so it knows which queries and rules they have, even after a restart. It asks again at the first report that has a newer one, at home or not.
If the new past is over a day long, `copied_to` waits until they have come.

The depot used to give only totals that the root had confirmed, which would be a beat or two too late here. It now gives its newest if only those have the query. Totals of a log that never counts do no harm: a fetch has always had to pass over those.

**Cost.** Each new query or rule costs each depot whose log is over an hour old its totals, once or twice: up to 16 KiB for 40 sensors.

**Left open.** The moments before they arrive (until [0.6](../small-causes.md)). For the hub to hold the report instead would make a slow depot overdue, and have it moved.

**Test.** `a_new_querys_past_outlives_the_disk_from_the_moment_that_it_is_said_to_be_copied`. Its first form passed without the fix: in a world that is hours old, the new query's session has the hub fetch all that it had dropped. The depot now stays away while they drop it.
