# Readings that a backup had brought back stopped counting at a restore of the roots

**How it showed.** A tester found it. Damage took 55,002 readings, the `*.damaged` files were removed, and the roots were backed up. The depot's backup was put back, and the readings counted.
Once the roots were restored they were lost again, with an excursion, though the depot had them all.

**Cause.** The restored roots list the range, and only a new reset revives it. A depot [asks for none](backup-that-fits-the-cursor.md) for a range from before a restore, unless it lacks damaged files,
since it may have listed that range for reasons of its own.

**Fix.** It also asks if one of its settlements has revived readings of that range ([`reset.rs`](../../crates/protocol/src/depot/reset.rs)). Settlements outlast a restore, and revive only what damage took.
From there on all goes as it does when the files were kept. After the reset the range is under the floor, so it asks only once.

**Test.** `readings_that_a_backup_brought_back_still_count_after_a_restore_of_the_roots`.

**Cost.** That reset.
