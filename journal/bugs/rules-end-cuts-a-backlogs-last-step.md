# A rule's end cuts the last step of a long backlog in two

A depot with over an hour of backlog stayed stale for one more step for each rule that had ended meanwhile. Who found it was not recorded. It has been listed since d34a6f06.

**Cause.** A report stops where the depot heard of a rule's end, so each such end costs one more step.

**Fix.** Each side of that place is now one report, whose [history is owed](../owed-history.md).

**Test.** `a_rules_end_in_a_long_outage_keeps_no_depot_stale`.
