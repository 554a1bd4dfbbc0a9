# A restore joined two excursions that an edit of their rule had cut

**Found by** the seeded test of restores, in 1 of its first 44 stories (`SEED=18`).

**How it showed.** A run was confirmed under `for = "6s"`, and the rule was then edited to 5 s. That listed it twice: cut, and again as `….1`. After a restore from before the run, `….1` was gone, and the first had its end.

**Cause.** A run was listed under whichever version confirmed it first in a report. At first the old rule's event came alone. Restored roots got both events at once, and the shorter `for` was met sooner.
So the list depended on how the log was cut into reports.

**Fix.** Within a report, what a rule found while it was in force is taken before what its replacement finds. Repeats are listed in the order of the edits, too.
So an outage now gives the same two excursions as a linked depot has, where it gave one. `a_run_has_the_roots_ids_when_its_rule_is_changed_with_or_without_an_uplink` demanded that one, and now demands two in both cases.

Going by how far the depot was covered at the edit would have kept the outage's single excursion. But this run was confirmed a few milliseconds before the edit, and covered only after it.

**Tests.** `a_run_that_a_rule_confirmed_while_in_force_is_listed_under_it_whatever_its_replacement_finds_sooner` and `a_run_that_outlasts_two_edits_and_ends_in_one_report_has_its_ids_in_the_order_of_the_edits`.

**Cost.** A report's events are sorted once.
