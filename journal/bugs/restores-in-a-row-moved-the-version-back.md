# Restores in a row moved `version` back

**Found by** an outside record of clients' requests, checked against the promises.

**How it showed.** An epoch from an old vault, two loads and an epoch from a backup, within 17 s. The last `version` was 47 million lower.

**Cause.** A load sets the version to the time in microseconds. The epoch that followed it did so again, found no time gone by, and added 2²⁴. So the version was ahead of the time, which the next epoch went by.

**Fix.** An epoch that ends a load or a doubt leaves the version alone. That has passed all that could have been shown.

**Cost.** None.

**Test.** `an_epoch_that_follows_a_load_ends_invitations_and_leaves_the_version_at_the_time`.
