# Log that had been fetched again was listed as lost

**How it showed.** Two tests found the roots anew and compare what the archive lists as lost. The loss had grown backward, over readings that were there. There were two causes.

**A prefix passed for the newest log.** A depot at a restored cursor [took the end with the latest time](restore-and-lost-disk-relabelled.md). But that time is only a bound: once a log has been archived again, each earlier boot's end has the new piece's time.
It now also tries the ends that have more records, and takes one that goes on from what it has.

**An old copy's own note outlived its fetch.** At its start it logs that all after its end is lost. The rebase carried that onto the line that has those records. It is now dropped when the rebase logs a later reset.

**One test changed.** An empty disk at restored roots now lists its own loss, as any other does. So `roots_that_never_covered_a_depot_do_not_erase_its_loss_from_the_archive` expects the warning of late uploads to reach further after its second wipe.

**Left open.** An old image that fits a restored cursor dates its reset from its own end, so the archive may list as lost a stretch that it then fetched. That errs on the side of doubt.
