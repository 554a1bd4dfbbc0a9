# A restore can relabel what a moved logger uploaded

It is [open](../../docs/known-issues/wrong/a-restore-relabels-what-a-moved-logger-uploaded.md), and no fix has been tried.

**Found by** an outside test of restores.

**How it showed.** Ten vaccine readings that had counted became dairy, and their excursion left the list. Without the unrelated move it passes.

**Cause.** From the code, and not traced. The unrelated move makes the depot [rebase at the restored cursor](restore-relabels-a-cut-off-depot.md). The upload is dated before its logger came, so `moves/mod.rs` makes it pending a second time.
It counts again once the old depot has answered, under the labels of that day.

**Fix to try.** An offered reading that had counted on this disk should keep its place and its fleet. That needs proof that the other depot cannot have counted it since.

**Test.** `known_issue_a_restore_relabels_what_a_moved_logger_uploaded`.
