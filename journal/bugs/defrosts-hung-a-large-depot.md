# Defrosts on one schedule hung a large depot

**Found by** an outside test of the system's limits.

**How it showed.** Under the guide's own rule, 150 freezers began a defrost, and their depot took no reading for 44 s. With `same = "depot"` and 200 doors, one opening took 50 s.

**Cause.** For any turn of a spell, 2 h 20 min of each cause was read, one cause after another. Once those hours were more than the searches' cache, every segment was decoded again for each.

**Fix.** Three changes, in [`walks.rs`](../../crates/query/src/evaluator/excursions/spells/walks.rs).

- A turn can change only the starts since its own spell began, so that is found first. The start of a defrost then costs a search for each unit, and a short opening reads no other door.
- A walk stops at the first reading before the grace that is in no spell.
- All of a step's walks go back side by side, so a segment is decoded about once however large the depot is. They keep spells and not readings.

A larger or denser cache would only have moved the cliff. A replay by log time is quicker for each reading, but for a late one it would read all the log since.

**Cost.** None. The end of a defrost still reads that defrost and its grace, in one step. [The counts](../the-work-of-one-step.md).

**Tests.** `defrosts_on_one_schedule_cost_no_more_than_the_log_that_they_touch`, `a_door_that_is_briefly_open_costs_nothing_for_the_depots_other_doors`.
