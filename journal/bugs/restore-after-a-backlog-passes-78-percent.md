# A restore just after a backlog takes a minute past 78% of the limit

It is [open](../../docs/known-issues/stuck-or-late/a-restore-just-after-a-backlog-takes-a-minute-past-78-percent.md), and that file says how it shows. Who found it was not recorded. It has been listed since e5edfdea.

**Cause.** [Routine reports](../harsh-chaos.md#two-regressions-in-the-simulator) come on top of the backlog and the restore.

**Test.** `known_issue_a_restore_just_after_a_backlog_takes_a_minute_past_78_percent`.
