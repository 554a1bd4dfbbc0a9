# `migrate FILE` takes any backup for a fresh one

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up under 0.4.0 without stopping the hubs, against the guide. Stop all 15 s later, migrate that file, and start all but d2. Its coverage goes back 14 s unasked. `restore` gives 503.

**Cause.** `is_upgrade` skips both waits.

**Fix to try.** Skip them only if no hub was linked in the backup.

**Still open.** It was found too close to the release of 0.5.0 for that fix to be tried safely.
