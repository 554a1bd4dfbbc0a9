# A false report makes a hole for good, or claims a copy that was never made

It is [open](../../docs/known-issues/theft/a-false-report-makes-a-hole-or-claims-a-copy.md). A restore undoes it.

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator a hub changes the mark in its depots' cursors, and a depot with a whole log breaks. Another has readings shown as archived while the archive is down.

**Cause.** The roots take a hub's word for each cursor, and a break cannot be undone.

**Fix to try.** [Tags that sum](../checking-a-hubs-sums.md), and a second hub that confirms each claim of a copy. A signature on each cursor would be over the traffic limit.

**Tests.** `known_issue_a_false_report_makes_a_hole_for_good` and `known_issue_a_hub_can_claim_to_have_archived_what_it_has_not`.
