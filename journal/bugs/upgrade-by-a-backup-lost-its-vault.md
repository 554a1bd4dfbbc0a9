# An upgrade by a backup took its own vault for another network's

**Found by** reading, while mending `migrate`. Release 0.6.0 is the first that can be upgraded from with a vault.

**How it showed.** It had not been released. By the guide's steps, the vault would have stayed `behind`, since "other roots have written to it".

**Cause.** An upgrade forgot all that the backup knew of the vault, and so which group it had written as.

**Fix.** It keeps that group as a former one, as a reboot does. So it takes over what that group wrote, once a hub has linked, and no other network's vault. The upgrade's entry in the history keeps the old vault from passing for whole meanwhile.

**Cost.** The vault is `behind` until the first hub is started.

**Test.** `roots_that_are_upgraded_by_a_backup_take_their_vault_over_once_a_hub_has_linked`.
