# A new query's past counted twice, or not at all

[The outside check](../runs/outside-check-of-edits-and-outages.md) found both on real processes. Two readers then reached the same two causes apart.

## Twice

The first report under a query has every ended window that the evaluator covers. A portion of the past moves that coverage back, and brings its own entries.
So no portion may come before that report. That rested on a flag, which a session's first report cleared. [An amendment](../amendments.md) brings a new query into a session that has long had its first report.
A grant then had only to come between the amendment and the next report, as it does when a neighbour is welcomed anew and reports at once.

A portion now waits until the last cursor's version has its query. `a_past_counts_once_though_it_is_granted_before_the_first_report_under_its_query` had 96 for 58 without that.

## Not at all

A pass begins at the first reading that the log *keeps*. If there was none by the present, it had nothing to read, and returned before it had looked for gaps. A depot's log is so just after a rebuild from totals.
It now looks for gaps first.

The simulator could not show it. Its log found that first reading by a running maximum, which has a gap's readings in it, so a pass always began a little early. It now goes by kept readings, as the real one does.
Even so, five whole-network cases failed to meet it, since small logs are fetched whole, or refilled before the pass. `a_past_needs_a_gap_though_no_reading_has_been_logged_since` drives the pass directly, and fails without the fix.
That this is what the outside check met is an inference: its rows had just the readings from after the rebuild.
