# A backup was reset for lost readings that it then did not bring back

**How it showed.** A tester found it. Release 0.2.0 listed 55,001 readings as lost, and the `*.damaged` files were removed. After the upgrade a backup that had the readings was put back. The depot was reset, so an open door
left `latest` and its excursion was cut, but none of the readings came back. That reset came with [our fix for a backup that fits the cursor](backup-that-fits-the-cursor.md).

**Cause.** A depot asks for a reset for any listed range in which it has readings. But it revives only those ranges that the root has noted as damage, and the root went by whether the depot had damaged files
when it first saw the range. Upgraded roots first see an old range long after it was listed.

**Fix.** Release 0.2.0 listed a range only for damage, so the root notes each of its ranges as such (`past.rs`), just as if the files were still there.

**Test.** `a_backup_revives_a_reading_that_the_last_release_listed_as_lost`.

## What is left

If the files are removed before the depot has reported the loss, as while it has no hub, the range is still not noted as damage. A backup then brings nothing back, and is reset even if it fits the cursor.
`known_issue_a_backup_is_reset_for_nothing_if_the_damaged_files_were_removed_before_the_loss_was_listed` shows it.

We weighed three cures by reading the code, and built none. A fix is possible.

- The cursor could say why each range is listed. That is the right cure, and changes the wire and the snapshot.
- The root could note every range as damage. But a depot also lists readings in doubt, and those of sensors that restored roots cannot be told of. We have not shown that it is safe to treat those alike.
- The depot could again ask for a reset only if it has fewer damaged files than its cursor says. That spares this reset, but leaves readings lost in the commoner case that the files were removed after the alarm.
