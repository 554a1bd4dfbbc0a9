# A restore drops a destroyed depot's readings, though hubs and the archive have them

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found by** an outside test of restores.

**How it showed.** Ten readings and an excursion had counted, and were copied and archived. After the restore and the retirement none counted.

**Cause.** From the code. Only a depot's own report moves its cursor. A retirement lets it go at the backup's cursor (`root/src/state/departures.rs`), and asks no copy for what follows.

**Fix to try.** Let a hub evaluate its copy and report for a depot that is gone, as it already [archives it](dead-depots-copy-never-archived.md).

**Test.** `known_issue_a_restore_drops_a_destroyed_depots_readings_though_hubs_have_them`.
