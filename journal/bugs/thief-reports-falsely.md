# A false report makes a hole for good, or claims a copy that was never made

It is [open](../../docs/known-issues/theft/a-false-report-makes-a-hole-or-claims-a-copy.md), and no fix has been tried.

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator a hub changes the mark in its depots' cursors, and a depot with a whole log breaks. Another has readings shown as archived while the archive is down.

**Cause.** The roots take a hub's word for each cursor, and a break cannot be undone.

**Fix to try.** Have depots sign what they log and report, so that a hub's key forges nothing. Have a second hub confirm each claim of a copy. Both cost traffic in every report.

**Tests.** `known_issue_a_false_report_makes_a_hole_for_good` and `known_issue_a_hub_can_claim_to_have_archived_what_it_has_not`.
