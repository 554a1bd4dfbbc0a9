# A restore can relabel what a cut-off depot logged

It is [open](../../docs/known-issues/wrong/a-restore-relabels-what-a-cut-off-depot-logged.md), and no fix has been tried.

**Found by** an outside test of restores.

**How it showed.** Ten readings of a vaccine fridge, with one excursion, counted as dairy, with none. No disk was lost. Without the moved logger's old reading it passes.

**Cause.** From the code, and not traced. The depot's log outruns a move, so it rebases at the restored cursor (`depot/src/opening.rs`) and offers all since the backup again.
When an offered batch names a sensor number that the log does not yet know, `offering/mod.rs` logs that the *present* fleet has been heard of. Every later batch then counts under that.

**Fix to try.** Offer each batch under the fleet that it was logged under, and log no later one ahead of it. Or rebase only from the first reading that outruns the move.

**Test.** `known_issue_a_restore_relabels_what_a_cut_off_depot_logged`.
