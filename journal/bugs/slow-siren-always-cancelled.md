# Every request to a slow siren was cancelled

**Found by** a review of the siren.

**How it showed.** A receiver that takes over 5 s, or over 1 s while the list keeps changing, never saw a request through. Many servers drop the work when the sender hangs up, so it never sounded.

**Cause.** Trying again and hanging up were one step.

**Fix.** One overdue request at a time stays open for a minute, while newer ones go as before. It is ended once a newer one succeeds, so that it cannot undo that. A longer timeout alone would have let one hung request hold up the news,
and leaving all open would flood a small relay.

**Cost.** One more connection. A receiver that always takes over 5 s still counts as failing, and is told again for good.

**Test.** `a_receiver_that_is_slower_than_the_changes_hears_of_them`.
