# After a restore, a row can leave out a reopened depot that it claims to cover

**Found by** an outside test of restores.

**How it showed.** Two exact queries for the maximum gave 25 and 4, in one snapshot and at one stated coverage.

**Cause.** From the code. `View::row` in `root/src/read/answers.rs` takes a depot to owe a row nothing, if its sensors in that row are all newer than both the query and its cursor.
A depot that is brought back has only such sensors. But at the restored cursor their earlier numbers are still working.

**Fix.** The cause is wider than a reopened depot. A query leaves out every sensor whose retirement had been covered when it was added, and a restore can take a cursor back before that.
Each row of such a query over `latest` now gives that depot null coverage until it has passed the retirement again, even if it has no sensor left in the row.
It shows only if an operator has let coverage go back.

**Test.** `a_restored_row_does_not_claim_to_cover_a_reopened_depot_that_it_leaves_out`.
