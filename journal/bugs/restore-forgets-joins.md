# After a restore, revoking a depot by name left its machine in

**How it showed.** A tester replaced a depot's machine after a backup, and restored the roots. `cert revoke --joined` then revoked only the first machine, and said nothing of
the second, whose serial nobody had any more. It also failed for a depot that had left the fleet.

**Cause.** The serials that joins gave were only in the replicated state, and the list of nodes left out retired depots.

**Fix.** Each root keeps them in its [record of revocations](restore-revives-revoked.md), from which a restore or a running root puts them back. `GET /api/v1/nodes` lists retired
depots that have any. If the depot was last seen with some other certificate, as it may be when every record is gone, the command says so.

**Test.** `a_machine_that_joined_after_the_backup_is_revoked_by_name_even_once_its_depot_is_retired`.

**Cost.** A name and a serial in that file for each join, which is synced each time, and a field in the snapshot.
