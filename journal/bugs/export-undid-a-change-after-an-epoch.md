# An older export undid a change after an epoch

**Found by** an outside test of the operator's tools.

**How it showed.** The fleet was exported at version 3. An epoch lost those changes, and a colleague added a sensor as version 1. The export was applied, and retired it.

**Cause.** `exported.toml` named the network and not the branch, and a new branch gives versions out again.

**Fix.** It names each branch, with the one that is to give out the next version. Its versions count only up to where its branches and the roots' differ. With the last branch alone, a folder's own first change after a restore would have passed for someone else's.

**Cost.** After such an epoch, or over 16 branches later, an export is refused more often than it need be. One of 0.6.0 names no branch, and is judged as before.

**Test.** `an_export_from_before_an_epoch_undoes_no_change_that_has_one_of_its_versions`.
