# `count(DISTINCT label)` lost `previous` at a relabel

**Found by** an outside test of the core.

**How it showed.** A door was shut, was relabelled, and opened. One row said 1 opening and 0 kinds, exact and settled.

**Cause.** The counted column is added to its part's grouping, and a reading has no `previous` from another group.

**Fix.** Only the query's own `GROUP BY` parts a stay. Such a part has an aggregate of its own, since the catalog in the history's first entry can gain only variants. Turning its flag into an enum gave the same bytes, but the test of frozen types rightly refused it.

**Cost.** A query from an earlier release keeps its old meaning until it is deleted and added again, since the roots hold sums that its depots must be able to work out again. Putting a new one ends the way back to 0.6.0.

**Test.** `a_distinct_count_has_the_jump_across_a_relabel`, and `a_distinct_count_keeps_previous_through_a_relabel_unless_an_earlier_release_made_it`.
