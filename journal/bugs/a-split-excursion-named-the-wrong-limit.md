# A freeze was listed as above the limit of 8

**Found by** an outside test of excursions, alarms and pages. A backlog paused in a frost, behind a live reading of 9. When the rest had come, the excursion had `max` -3 and `above` 8.

**Cause.** The limit was chosen at the first listing, and a restatement changed only the extremes.

**Fix.** Both lists work it out again, by one function. A run that is past both limits keeps the one that it had.

**Cost.** None. One whose rule the roots have forgotten keeps its limit.

**Test.** `an_excursion_names_a_limit_that_it_is_still_past`, and `both_lists_name_the_limit_that_a_split_excursion_is_past`.
