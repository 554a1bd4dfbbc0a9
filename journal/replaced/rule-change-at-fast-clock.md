# A change of rule doubled or lost excursions in a log that was ahead

> **Replaced.** Last present at f9d8a73c. [A rule now starts at the root's cursor, and ends where the depot hears](../rule-times.md).

**How it showed.** A depot's log was ten minutes ahead. When a rule was changed, an excursion that was long over was listed again under the new
rule. When a rule was deleted while the depot was cut off, an excursion that had ended before then was never listed.

**Cause.** A rule began and ended by the root's time, and each depot applied those times to its own log.

**Fix.** The root notes how far ahead each depot's coverage is. When a rule is changed, deleted or brought back, it gives each depot that is ahead a
boundary of its own: its log time then, and never within what is covered. Depots get it as the rule's `since` and `until`, so they are unchanged.

**Test.** `a_change_of_rule_neither_repeats_nor_loses_an_excursion_in_a_log_that_is_ahead`, and
`a_new_rule_is_awaited_until_a_log_that_is_ahead_has_its_excursions_listed`. The simulator now takes each boundary from the root, and
checks that it is no later than the log's true lead allows.

**Cost.** A number for each depot in the snapshot, and two for each rule and depot that was ahead.

**What is left.**

- A new rule could [begin in time that was covered already](rule-begins-in-covered-time.md). That has since been fixed.
- A leap, or time spent switched off, that the root had not heard of has [since been allowed for](log-leaps-past-a-rules-end.md).
