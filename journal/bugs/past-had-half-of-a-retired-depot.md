# A new query's past had only part of a retired depot's readings, for good

**Found by** an outside test of the core, and then by one seed of the simulator's new world.

**How it showed.** A depot with a relabelled fridge was retired while offline, a query with a `from` was added, and the depot turned up. An hour of 60 readings settled at 30, and stayed so when the depot was brought back.

**Cause.** Only the numbers that the depot had not heard to be retired were revived. It filled those in, and its frontier passed the query. Its older numbers joined the query at its return, and nothing sends a past twice.

**Fix.** Any revival at a retired depot takes all its other numbers too, each for the times that it may have read in. So a query has all of a depot or none. One that is retired but is still a source is revived before a query is put, since it could otherwise join settled rows if it were brought back.

**Cost.** Such a query has a group for each former label that has readings in its windows. A query that 0.6.0 filled in by halves must be deleted and added again.

**Test.** `a_querys_past_has_the_former_labels_of_a_retired_depot_that_turns_up`.
