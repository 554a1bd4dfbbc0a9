# A node that was given a new key is not awaited

**Found by** a review of restores and upgrades, on real processes.

**Steps for a hub.** Back up. Revoke h1's key, issue another and start it, as `docs/operations.md` says. Stop h2 and cut d2 off. Move a sensor from d2 to d1, and send one reading to both.
Stop h1. Restore with h2's `history`, as on a new machine. Start h2 and mend d2. Start h1 after 25 s. Nothing is awaited, and **the reading counts twice**.

**Steps for a depot.** Back up, replace d2's key, wait 15 s, stop d2 and restore. Answers come unasked, with d2's coverage 18 s back, and 6 of its 24 readings.

**Cause.** `is_shut_out` and `is_hub_shut_out` go by the serial that the backup last saw. The history brings the revocation, and not the new key.

**Fix.** A node that is heard under another key gets an entry in the history, `NewKey`, of tens of bytes. It does not wait for the old key's revocation, which may come second.
A stolen hub can claim any key for any depot, so a node gets at most four more entries than there have been revocations.

**Not chosen.** To excuse only a node that has been turned away since the restore. A revoked node that is switched off would then stop every depot.

**A second fix.** A history may have the revocation and not yet the new key. So a revoked hub is excused only once most roots have shown `history` files of their own, which cannot all have missed it.
Otherwise it is awaited until it is given up. A depot's new key is at the hub that it linked to. One that joined after the backup has no facts there, so its key is now taken from the history alone.

**Cost.** After a restore on new machines, a revoked hub that is still in the fleet needs a `give-up`. A lone root cannot tell an old copy of its own file from the last.

**Tests.** `nodes_that_were_given_new_keys_are_awaited_unless_those_are_revoked_too`, and those beside it.

**What is left.** A review of merged histories found by the code that the hub is then still excused. `known_issue_a_lone_root_with_an_old_copy_of_its_own_history_does_not_await_a_hub_with_a_new_key` shows that, and does not go on to a reading. No fix has been tried. That was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.
