# After a hole, a new founding called a depot's whole past lost

**Found by** an outside test of the operator's tools.

**How it showed.** A depot and its hubs lost their disks, with a few seconds not yet archived. Later the lone root was founded anew. `lost` then began at 0, and `record` printed the early readings and also said that they were lost.

**Cause.** The depot's log was a hole, a break, and what followed. New roots' empty cursor is a place in any log, so the depot asked where the copies of its log end. It had the newest end, and that stopped the search.
It then undid the break, and listed the whole hole as lost, since a gap is fetched from its end. The archived part came back only as strays, at new log times. And a `Lost` record overrules what the archive has of those times.
A restore from a backup with any record of the depot's does not go that way: the depot rebuilds first, and searches afterwards.

**Fix.** With a hole and a break ahead of the cursor, the depot undoes the break first too. The search then follows the newest end back to the hole, and takes the part before it at its own log times. Only the rest is listed.

**Not tried.** To start the loss where the failed fetch says that copies end. The earlier part would still be strays, which a restart forgets, so a false loss could become a silent one.

**Cost.** Such a depot fetches what it has logged since the break once more, and waits for hubs that are out of reach as an empty disk does.

**Test.** `a_restore_lists_as_lost_only_the_part_of_a_hole_that_the_archive_lacks`.
