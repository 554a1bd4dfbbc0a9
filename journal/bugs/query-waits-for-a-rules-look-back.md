# A new query's `for` waits for a rule's look back

It is [open](../../docs/known-issues/stuck-or-late/a-new-querys-for-waits-for-a-rules-look-back.md), and that file says how it shows. Who found it was not recorded. It has been listed since 2c23be85.

**Cause.** The query does not cover a depot until that has [looked back](../looking-back.md) for the rule, which can be up to two days of log.

**Test.** `known_issue_a_new_querys_for_waits_for_a_rules_look_back`.
