# A depot that stopped as a rule was put made its hub's other depots stale

**How it showed.** The simulator, in seed 77106294.

**Cause.** The root takes no report that covers a depot past a rule's `since` unless that depot has heard of the rule. A depot whose log was ahead had reported so far, and then stopped. Its hub could not leave it out,
since it had only its latest intervals. It waited for up to 4 s, and the root then recalled all its depots.

**Fix.** A hub keeps each member's intervals at the last three cursors that it has told the root of. It waits 1.3 s for such a member, and then takes it back to the root's cursor. If the depot returns, it is welcomed
there, as it would be after a move. Recalling them all is left for a member whose cursor at the root is older than those three.

**Test.** `a_depot_that_stops_amid_new_rules_makes_no_other_stale`.

**Cost.** A hub holds up to four sets of intervals for each depot, where it held one. A depot that takes over 1.3 s to report under such a rule is welcomed twice.
