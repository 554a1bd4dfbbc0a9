# `pending accept` settled nothing while the old depot's hub was down

**Found by** an outside test of the operator's tools.

**How it showed.** A depot and its hub went off together. Each order said that the readings were still being checked.

**Cause.** A release is imposed only on a depot that no hub speaks for. The order asked the dead hub to park it.

**Fix.** The first check after the order makes that hub's cohort an orphan, so no report can move the cursor.

**Cost.** If that hub was only cut off, its depots are adopted again, as after its restart.

**Tests.** `they_are_checked_at_a_watcher_if_the_old_depots_hub_went_down_with_it`
