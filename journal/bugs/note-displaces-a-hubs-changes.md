# A note makes the roots throw away a hub's changes

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up with an excursion open. Stop h2. Add a sensor to d1, and revoke a token. Stop h1. Restore with h2's `history`, and start h2. Acknowledge the excursion. Give h1 up, and start it 10 s later.
The token is listed again, d1 is held, and answers get 503. With no note, or on 0.4.0, both changes come back, as `docs/operations.md` says they do.

**Cause.** A note is now an entry in the same chain. It takes the place of h1's, and `gather` replaces a parted history unasked.
By the code, `Settled` and `FleetShown` do the same, and the latter needs nobody to act. Giving up is now usual, since a hub that is down stops every depot.

**Fix.** The roots [merge a history that has parted from theirs](../merging-histories.md), unless both have changed the catalog or one token's name.

**Cost.** The hub sends its fork once, and keeps its old file as `history.*.old`.

**Tests.** `notes_and_revocations_do_not_displace_the_changes_of_a_hub_that_was_given_up`, and `forks_of_any_lengths_are_merged_with_each_entry_once_whichever_is_heard_first`. Every case of restores has notes again.
