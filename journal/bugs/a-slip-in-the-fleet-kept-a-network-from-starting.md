# A period of `1M` kept a network of 0.4.0 from starting

**Found by** a review of [the fix that refuses that unit](period-in-capitals-is-read-as-months.md). No release had it.

**How it showed.** `up` on a cleanly stopped folder, with the fleet that it had run on, started no node.

**Cause.** `up` and `deploy` read a founded network's fleet only for its nodes, but through the check that a new fleet gets. Mending the file would have changed nothing at the roots.

**Fix.** Slips are refused only where a fleet is founded, checked or applied.

**Test.** `a_folder_names_the_line_of_each_slip`.

**Cost.** None.
