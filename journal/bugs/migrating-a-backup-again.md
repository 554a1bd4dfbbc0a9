# A second `migrate` of one backup moved coverage back

**Found by** an outside test of the operator's tools.

**How it showed.** A network with no vault was upgraded and ran on. Its root's data was lost, and the operator repeated `migrate`. The root answered at once, with an older `version`, and a depot went from 43 readings to 1.

**Cause.** Any backup with no linked hub passed for the last state, unless the history had grown. An upgrade entered nothing there, asked no hub, and did not look in the vault.

**Fix.** It does all three. See [the decision](../every-way-to-an-epoch.md).

**Cost.** Whoever has started the new roots, and repeats `migrate`, must accept an epoch, even if no hub had linked.

**Test.** `the_backup_of_an_upgrade_passes_for_the_last_state_only_once`, `an_upgrade_asks_each_hub_whether_the_old_roots_went_on_with_it`, `an_upgrades_backup_yields_to_a_vault_that_has_more`.
