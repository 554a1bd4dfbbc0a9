# A first vault was made in a share that was not mounted

**Found by** an outside test of the operator's tools.

**How it showed.** A network with no vault was given one in a share that was not mounted. The vault was `whole`, with no alarm. When the root's machine was lost, the share had nothing, and the restore was an epoch.

**Cause.** A root whose state had never had a vault made the folder, with all its parents. Its state shows that the vault is new. It does not show where the folder would land.

**Fix.** No root makes the folder, as no hub makes the archive's, and as the guide had always said. Until it is there, the vault is `behind` and the alarm names the folder.

`deploy` made the same mistake under an empty mount point, and may be run on a root's machine. It now leaves alone a parent that is empty and on its own parent's disk. To do that at a root was
considered, and dropped: one stray file in the mount point would defeat it, with nobody watching. `up` runs on one machine, and still makes its folders.

The archive's writes of totals, fleets and markers did not all look for the folder first. Every write now goes through one function that does.

**Cost.** Whoever relied on a root making the folder gets an alarm, and runs `mkdir`.

**Tests.** `a_first_vault_is_not_made_in_a_share_that_is_not_mounted`, `deploy_makes_no_vault_under_an_empty_mount_point`.
