# A discard at an absent retired depot is undone when it reports (open)

**Found by** a review of [the fix that allowed it](retired-depots-pending-readings.md), which had noted this as a cost.

**How it showed.** `pending discard` printed "10 discarded". The depot was brought back, and within 3 s all ten counted at their sensor's new depot.

**Cause.** The roots only set the cursor's count to zero. The depot's log still has the readings, and it never gets the order.

**Why it is open.** The order must reach the depot before its first errand, and must spare what it kept after that cursor. So it needs a place in the welcome and in the history, as a release has. That has not been tried.

**Test.** `known_issue_readings_that_were_discarded_while_their_depot_was_retired_and_away_count_if_it_is_brought_back`.
