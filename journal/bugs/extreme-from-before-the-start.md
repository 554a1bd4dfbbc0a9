# An excursion had an extreme from before its start

**Found by** the simulator, in seed 601520.

**How it showed.** After a rebuild, its `max` was that of the reading just before its `start`.

**Cause.** That reading was the oldest that the log still knew of. The search for the run in progress took it in. The search around a late reading did not, for lack of its `previous`.

**Fix.** Both take it in, unless the rule reads `previous`.

**Test.** `a_run_that_a_late_reading_shows_begins_with_the_oldest_reading_that_a_gap_leaves`.
