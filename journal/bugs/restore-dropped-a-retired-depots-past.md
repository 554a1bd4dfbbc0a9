# A restore took a retired depot out of a later query's past

**Found by** an outside test of restores.

**How it showed.** A query with a `from` was added after the backup, and a depot was then retired. After the restore a settled maximum went from 25 to 4.

**Cause.** Arrears ended when the cursor's time was back, though the depot had yet to fill in that query's past. The first version of [handing over](../handing-over.md) waited for look backs, and missed this too.

**Fix.** A retired depot is kept for as long as it reads its past for any reason.

**Cost.** It may report for longer, since filling in waits for spare budget.

**Test.** `a_restore_leaves_a_retired_depot_in_the_past_that_it_had_filled_in`.
