# A second restore undoes what was confirmed during the wait

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up, stop h1 and restore. Write a note and a maintenance, and revoke a depot's key. All are confirmed. Restore again 10 s later, with every `history` in place, and start h1.
All three are gone, and the revoked depot is current. 0.4.0 lost the first two, but gave the revocation 503. The guide itself advises a second restore in two cases.

**Cause.** Deferred entries are only in the roots' state.

**Fix to try.** Save them beside `history` before the reply, and have `restore` read them.

**Still open.** It was found too close to the release of 0.5.0 for that fix to be tried safely.
