# A node that was given a new key is not awaited

**Found by** a review of restores and upgrades, on real processes.

**Steps for a hub.** Back up. Revoke h1's key, issue another and start it, as `docs/operations.md` says. Stop h2 and cut d2 off. Move a sensor from d2 to d1, and send one reading to both.
Stop h1. Restore with h2's `history`, as on a new machine. Start h2 and mend d2. Start h1 after 25 s. Nothing is awaited, and **the reading counts twice**.

**Steps for a depot.** Back up, replace d2's key, wait 15 s, stop d2 and restore. Answers come unasked, with d2's coverage 18 s back, and 6 of its 24 readings.

**Cause.** `is_shut_out` and `is_hub_shut_out` go by the serial that the backup last saw. The history brings the revocation, and not the new key.

**Fix to try.** Enter it in the history when a revoked node is first heard under another key. Or excuse only a node that has been turned away since the restore.

**Still open.** It was found too close to the release of 0.5.0 for that fix to be tried safely.
