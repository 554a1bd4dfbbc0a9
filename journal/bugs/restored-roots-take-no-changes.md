# Restored roots took no changes, though every hub had a path

**Found by** seeds 825956 and 831105.

**Cause.** Both take a backup within a second of a change, before any hub has its entry. They then restore an older backup, whose roots give the hubs another entry in its place, and last the newer one.
In 825956 the trace shows both hubs offering a block that does not follow. The roots rightly name them and wait for an operator, whom these worlds lack.
A real root saves its history before it gives a backup, so it also takes the loss of that file.

**Fix.** The judge was wrong. Those worlds no longer restore a backup that has given a version of the catalog to another change than the hubs have. Any other parting is [merged](../merging-histories.md).

**Test.** `a_backup_that_has_parted_from_every_hub_names_them_and_counts_again_once_they_are_given_up` tells that story, with its operator. `seeds_whose_backups_have_parted_from_the_hubs_come_to_rest` plays both seeds.
