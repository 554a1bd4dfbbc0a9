# A rule's end cuts the last step of a long backlog in two

It is [open](../../docs/known-issues/stuck-or-late/a-rules-end-cuts-the-last-step-of-a-long-backlog-in-two.md), and that file says how it shows. Who found it was not recorded. It has been listed since d34a6f06.

**Cause.** A report stops where the depot heard of a rule's end, so each such end costs one more step.

**Test.** `known_issue_a_rules_end_cuts_the_last_step_of_a_long_backlog_in_two`.
