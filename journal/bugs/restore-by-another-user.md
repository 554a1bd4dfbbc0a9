# Roots that the superuser had restored never answered

**How it showed.** [An upgrade of real packages under systemd](../runs/release-0.4.0-trials.md#the-upgrade) stopped at the roots' start. The migrated root could not vouch for its disk, and the two empty ones
waited for it, for good. Any restore by the guide's steps would have done the same. It was found before the release.

**Cause.** A root believes its `witness` only while [a twin](../catalog-history.md) of it is in `/dev/shm`, in a folder for each user. `restore` ran as the superuser, and the root as `tiertrack`, which found no twin.
Every test ran both as one user. The test that has two users checks only who owns the files.

**Fix.** The note that a restore writes asks for no twin, as in 0.3.0. If that disk is put back after the root has run, the root's own twin is ahead of it, and it is doubted.

| Other option | Why not |
|---|---|
| Write the twin in the folder of whoever owns the keys | A restore in one container and a root in the next share no `/dev/shm` |
| Let a doubted root carry on if every other is empty | An old image would then take coverage back with no restore, and it would not help while a third root is down |

**Test.** `a_restored_disk_needs_no_twin_but_is_doubted_if_it_is_put_back_after_a_run`.

**Cost.** A file system's snapshot from between the restore and the first start is believed if `/dev/shm` has been emptied with no reboot. That is as if the restore had been made again.
