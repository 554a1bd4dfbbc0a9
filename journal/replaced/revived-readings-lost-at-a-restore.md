# Readings that a backup had brought back stopped counting at a restore of the roots

**How it showed.** A tester found it. Damage took 55,002 readings, the `*.damaged` files were removed, and the roots were backed up. The depot's backup was put back, and the readings counted.
Once the roots were restored they were lost again, with an excursion, though the depot had them all.

**Cause.** The restored roots list the range, and only a new reset revives it. A depot [asks for none](backup-that-fits-the-cursor.md) for a range from before a restore, unless it lacks damaged files,
since it may have listed that range for reasons of its own.

**Fix.** It also asks if one of its settlements has revived readings of that range (`reset.rs`). Settlements outlast a restore, and revive only what damage took.
From there on all goes as it does when the files were kept. After the reset the range is under the floor, so it asks only once.

**Test.** `readings_that_a_backup_brought_back_still_count_after_a_restore_of_the_roots`.

**Cost.** That reset.

## What is left

A tester found a case that this does not cover, and that was the same before the fix. Under 0.2.0, damage took a cut-off depot's newest segment, for which that release listed nothing. A gateway sent four readings again, and the roots were backed up.
After the upgrade the depot's backup was put back, and all 115,010 readings counted. Once the roots' backup was restored, only 110,010 did. `lost` had one short range at the reset, as it had while all counted.
A backup of the roots from before the damage, or from after the upgrade, loses none.

The cause was not traced, and no fix was tried. Probably the older backup has no tally of what was taken after the damage, so the depot cannot tell which of its readings had counted.
`known_issue_readings_that_a_backup_brought_back_stop_counting_if_roots_are_restored_from_the_last_release` shows it, with a snapshot in that release's format and a depot of this one.
