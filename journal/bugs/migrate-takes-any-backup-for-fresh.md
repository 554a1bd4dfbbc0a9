# `migrate FILE` takes any backup for a fresh one

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up under 0.4.0 without stopping the hubs, against the guide. Stop all 15 s later, migrate that file, and start all but d2. Its coverage goes back 14 s unasked. `restore` gives 503.

**Cause.** `is_upgrade` skips both waits.

**Fix.** They are skipped only if the backup shows no hub as linked, or with `--call-it-a-restore`. Any other backup is restored.

**Cost.** Whoever leaves out that step of the guide waits for every depot. Nothing can show that hubs were started again after a backup.

**Test.** `a_migrated_backup_from_while_the_hubs_ran_waits_for_a_depot_that_is_away`.
