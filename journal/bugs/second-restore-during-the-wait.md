# A second restore undoes what was confirmed during the wait

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up, stop h1 and restore. Write a note and a maintenance, and revoke a depot's key. All are confirmed. Restore again 10 s later, with every `history` in place, and start h1.
All three are gone, and the revoked depot is current. 0.4.0 lost the first two, but gave the revocation 503. The guide itself advises a second restore in two cases.

**Cause.** Deferred entries are only in the roots' state.

**Fix.** Nothing is deferred. Each is entered at once, goes to the hubs that have been heard, and is [merged](../merging-histories.md) with what the others bring.
A root that waits also saves `history.interim` before it replies, since its `history` may be missing, or be replaced with a hub's.

**Cost.** One more copy of the history on each root's disk, during the wait.

**Tests.** `a_second_restore_keeps_a_revocation_that_was_made_during_the_wait`, `what_was_confirmed_while_a_hub_was_awaited_outlives_a_second_restore`, and on real processes
`a_second_restore_keeps_a_revocation_that_no_hub_has_heard_of_though_the_root_has_no_history`. The shift's judge no longer excuses notes that were made during the wait.
