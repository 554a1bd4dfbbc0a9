# A restore drops a note that was made at a depot

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up with an ended excursion. Write a note at its depot, and see it at the roots. Then wipe that depot and let it recover, or retire it and leave it running. Restore. The note is gone.

**Cause.** `add_depot_note` makes no entry, and relies on the depot to send it again. By the code, so does `keep_unmatched`.

**Fix.** Both make an entry, `DepotNote`. Restored roots take it as if its depot were sending it again, and keep it until they can.

**Cost.** Each such note goes to every hub once, as the roots' own do, and stays in the history for good. A depot may write 1 MiB of them a day.

**Test.** `a_restore_keeps_a_note_that_was_made_at_a_depot_which_cannot_send_it_again`.
