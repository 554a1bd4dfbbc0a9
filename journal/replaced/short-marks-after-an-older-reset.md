# A backup counted readings twice after damage to covered readings under release 0.2.0

**How it showed.** A tester found it. Under 0.2.0, a depot with 40 covered readings logged 10 more while it was cut off, and was backed up. Damage then took a few of the covered ones, and it was reset.
After the upgrade the backup was put back, and 54 of the 50 readings counted.

**Cause.** The damage left the log's marks short, which 0.2.0 does not say. [The root suspected that](short-marks-of-the-last-release.md) only of a listed range, and damage to covered time lists none.
So the backup took the short mark for true, and its last readings for ones that had never counted.

**Fix.** Such damage always causes a reset. So the root suspects every era whose floor 0.2.0 made, or whose first report came from or through a node of that release. A log that shares a boot
which has reported in such an era, or a later one, has any gap that there was, and is judged as before. Any other goes by the root's bounds. Nothing changes for a depot that 0.2.0 never reset or reported for.

**Tests.** `a_backup_counts_nothing_again_after_damage_to_covered_readings_under_the_last_release` and `a_log_with_a_boot_from_after_a_reset_by_the_last_release_still_holds_its_era_whole`.
The root's noticing of an older node's first report has none.

**Cost.** The root cannot tell why 0.2.0 reset a depot. So after any such reset, a disk with no covered reading from a later boot goes by the root's bounds at the next one,
and may list as lost uncovered readings that are not above them.

**What is left.** The backup cannot tell that its last readings counted, so it lists a range as lost for them.

**Found by reading.** The first fix trusted any boot but the era's first. A backlog can span several that ended before the damage, and a backup with the second of those counted readings twice. The root now notes the
first boot that reports for itself, which is one more number in each era. The test is `a_backup_counts_nothing_again_after_such_damage_though_the_backlog_spanned_several_starts`.
