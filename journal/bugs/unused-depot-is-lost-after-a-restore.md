# A depot that never ran is `lost` from 1970

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found by** [a review of merged histories](../runs/review-of-merged-histories.md), which has the steps.

**Cause.** Restored roots now take a retired depot that they have not heard to have lost all since the backup. That stopped a moved sensor's readings from counting twice, which was worse, so it stays.

**Fix to try.** Enter a depot's first report in the history. That was weighed from the code, and not built. A missing entry proves nothing if a hub was given up,
if 0.4.0 made the history, or if the roots were lost before a hub had it. To act on it then would count a moved sensor's readings twice.

**Test.** `known_issue_a_depot_that_never_ran_is_listed_as_lost_if_it_is_retired_after_a_restore`.
