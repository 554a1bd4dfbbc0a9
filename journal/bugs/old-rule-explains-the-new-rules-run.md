# An old rule's defrost hid a run of the rule in force

**How it showed.** An outside test of clients and connectors found it. A rule's grace was shortened while a depot was cut off. A freezer then outlasted the new grace, and cooled. It was listed as explained.

**Cause.** Both versions found the run with one start and end, so the second was dropped as a repeat, with its explanation and its severity.

**Fix.** A repeat whose rule was in force leaves the listed excursion a limit on its explanation, and its severity. The limit is kept, since the old rule may tell of the spell again in a later report.
A run that is found whole waits for the end of its report, since its explanation is a later event.

**Tests.** `a_run_that_two_versions_of_a_rule_find_pages_as_the_one_that_was_in_force`.

**Not chosen.** Listing the repeat too would list one run twice.

**Cost.** Late readings of the defrost sensor cannot explain such an excursion afterwards.
