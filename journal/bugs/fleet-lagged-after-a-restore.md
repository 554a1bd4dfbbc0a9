# A source's fleet was too old after a restore

**How it showed.** The simulator found it, with seed 99306768. The roots' backup had a change of the fleet, but no report of one depot under it. After the restore, that depot was covered past readings whose receipts
named the new version, while its `fleet` was still the old one.

**Cause.** Restored roots may give a version to another fleet. So a depot forgot when its versions had come into force, and named its cursor's for all that it had logged. That shows only in a report that ends before the
present, as a step of a catch-up does, or an old copy's last before its reset.

**Fix.** If the roots have the very fleet that the depot has, by its version, its sensors and when it was applied, the depot keeps the time at which it took that up
([`reclaiming.rs`](../../crates/protocol/src/depot/reclaiming.rs)).

**Test.** `restored_roots_are_told_when_a_fleet_that_they_know_came_into_force`.

**Cost.** None.

## What is left

If the depot has an earlier or a later fleet than the roots, it still names its cursor's until it has caught up. It knows when only its last fleet was applied, so it cannot show that they mean the same by any other version.
Naming one too early would retire a sensor before its last readings. A fix needs each version's `Applied` in the note and in the layout, and has not been made.

`known_issue_a_sources_fleet_lags_after_a_restore_if_its_depot_had_another_than_the_backup` shows it.
