# A restore relabelled what a cut-off depot had logged

**Found by** an outside test of restores.

**How it showed.** Ten readings of a vaccine fridge, with one excursion, counted as dairy, with none. No disk was lost. Without a moved logger's old reading it passed.

**Cause.** The depot's log outran a move, so it rebased at the roots' cursor, which was the backup's. All since then went through intake again. The logger's old reading turned pending a second time, and took its sensor's *last* number.
That rebase also dropped a release, so a second one followed. It met a number that the log had yet to hear of, and logged the present fleet there. Every later batch counted under that.

**Fix.** The depot rebases just before the first reading that outruns the move. No root has covered that reading, so nothing that has counted moves, and releases keep their marks. A reading that turns pending keeps its own number.

| Option | Why not |
|---|---|
| Store a fleet in each batch | It changes the log, the hubs' stores and the archive. Labels already go by a sensor's number, and readings would still be judged again under today's stays |
| Have the depot remember how far roots had confirmed it | A hub may have counted more than it has confirmed, and an image forgets |

**Cost.** None. A rebase for a move has less to log again.

**Test.** `a_restore_relabels_nothing_that_a_cut_off_depot_logged`.
