# A run from before a new rule is listed late

It is [open](../../docs/known-issues/stuck-or-late/a-run-from-before-a-new-rule-is-listed-late-if-its-for-is-slow-to-read.md), and that file says how it shows. Who found it was not recorded. It has been listed since a93eb809.

**Cause.** The depot goes on reporting while it reads back the rule's `for`. [The other choice](../looking-back.md) is to stop its reports.

**Test.** `known_issue_a_depot_that_is_slow_to_read_a_rules_for_is_covered_past_an_excursion_that_is_not_listed`.
