# An epoch from the vault revived a used invitation

**Found by** an outside test of the operator's tools.

**How it showed.** A depot joined while the vault was away, and every root was then lost. After the restore, a second machine joined with the same invitation, and got a good key.

**Cause.** Only the command `restore` ended invitations, in the backup's state. The vault's then took its place.

**Fix.** Entering an epoch ends them, by whatever way. Roots that have loaded a vault or doubt their disks take no join until that is settled.

**Cost.** A join waits meanwhile, as readings do.

**Test.** `an_epoch_that_follows_a_load_ends_invitations_and_leaves_the_version_at_the_time`.
