# After a restore, a row can leave out a reopened depot that it claims to cover

It is [open](../../docs/known-issues/wrong/a-restored-row-leaves-out-a-reopened-depot-that-it-claims-to-cover.md), and no fix has been tried.

**Found by** an outside test of restores.

**How it showed.** Two exact queries for the maximum gave 25 and 4, in one snapshot and at one stated coverage.

**Cause.** From the code. `View::row` in `root/src/read/answers.rs` takes a depot to owe a row nothing, if its sensors in that row are all newer than both the query and its cursor.
A depot that is brought back has only such sensors. But at the restored cursor their earlier numbers are still working.

**Fix to try.** Give such a depot null coverage while its cursor is from before the retirement of any sensor that the query would match.

**Test.** `known_issue_a_restored_row_leaves_out_a_reopened_depot_that_it_claims_to_cover`.
