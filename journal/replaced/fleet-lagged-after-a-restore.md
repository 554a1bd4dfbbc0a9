# A source's fleet was too old after a restore

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** The simulator found it, with seed 99306768. The roots' backup had a change of the fleet, but no report of one depot under it. After the restore, that depot was covered past readings whose receipts
named the new version, while its `fleet` was still the old one.

**Cause.** Restored roots may give a version to another fleet. So a depot forgot when its versions had come into force, and named its cursor's for all that it had logged. That shows only in a report that ends before the
present, as a step of a catch-up does, or an old copy's last before its reset.

**Fix.** If the roots have the very fleet that the depot has, by its version, its sensors and when it was applied, the depot keeps the time at which it took that up
(`reclaiming.rs`).

**Test.** `restored_roots_are_told_when_a_fleet_that_they_know_came_into_force`.

**Cost.** None.

## A depot with an earlier fleet

The same happened if the depot had an earlier fleet than the backup, which was found by reading. One set of roots has only one past. So if the same roots applied both fleets, and the sensors agree as of the earlier,
the depot keeps its time of change for that one too. The test is `restored_roots_are_told_when_an_earlier_fleet_of_theirs_came_into_force`.

## What is left

If other roots applied the depot's fleet than the backup's, it cannot show that they mean the same by its version, and still names its cursor's until it has caught up. Naming one too early would retire a sensor
before its last readings. A fix needs each version's `Applied` in the layout.
`known_issue_a_sources_fleet_lags_after_a_second_restore_if_its_depot_had_another_than_the_backup` shows it.

So it does if its fleet is later than the backup's. Naming the backup's, from the time of the depot's change, was tried, and moved `fleet` on in one case. But the depot forgets a change once it is confirmed and another
follows, so that is only part of a fix. And the simulator rejects any `fleet` there, since the receipts name a version that the roots no longer have. It could not be checked, so it was taken out.
