# A note makes the roots throw away a hub's changes

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up with an excursion open. Stop h2. Add a sensor to d1, and revoke a token. Stop h1. Restore with h2's `history`, and start h2. Acknowledge the excursion. Give h1 up, and start it 10 s later.
The token is listed again, d1 is held, and answers get 503. With no note, or on 0.4.0, both changes come back, as `docs/operations.md` says they do.

**Cause.** A note is now an entry in the same chain. It takes the place of h1's, and `gather` replaces a parted history unasked.
By the code, `Settled` and `FleetShown` do the same, and the latter needs nobody to act. Giving up is now usual, since a hub that is down stops every depot.

**Fix to try.** If the roots' own tail has only entries that `can_wait`, take the hub's blocks and enter those again after them. Or keep them in a chain of their own.

**Still open.** It was found too close to the release of 0.5.0 for that fix to be tried safely. Other hubs already hold the note, so their histories would have to be cut back too.
