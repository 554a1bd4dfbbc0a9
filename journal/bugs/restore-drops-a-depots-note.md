# A restore drops a note that was made at a depot

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up with an ended excursion. Write a note at its depot, and see it at the roots. Then wipe that depot and let it recover, or retire it and leave it running. Restore. The note is gone.

**Cause.** `add_depot_note` makes no entry, and relies on the depot to send it again. By the code, so does `keep_unmatched`.

**Fix to try.** Enter both, once find 2 is fixed.

**Still open.** It was found too close to the release of 0.5.0 for that fix to be tried safely.
