# A mapping from before a restore overruled one that was applied since

> **Replaced.** Last present in release 0.3.0. A restore no longer undoes a change of the fleet, so a depot keeps no mappings or sensors of its own.

**How it showed.** A tester restored the roots, and applied an edited mapping before the hub came back. The depot kept its old one: 20 of 25 readings became dead letters, or counted with the wrong value if messages had both fields.
Reading found a second way. If a wrong mapping was undone by a restore, applying the right fleet changed nothing at the roots, so the depot kept the wrong one for 30 days.

**Cause.** [The fix for mapped readings after a restore](restore-dropped-mapped-readings.md) lets the mappings of the later fleet come first. It told which is later by their versions, which are from two histories.

**Fix.** Each layout says when its fleet was applied, and under which restore id. A fleet that was applied at the present roots always wins, whatever any clock says. One that they found in a backup is compared by that time, which
only rises within one history. Versions decide only where release 0.2.0 applied the fleet or passed it on. The first fleet that is applied after a restore gets a new version even if it changes nothing, so that depots hear of it.

Roots that are founded anew may have been given any folder. Theirs comes first unless it undoes a change of that depot's sensors or [mappings](founding-anew-dropped-a-mapping.md), which shows it to be an old one.

**Tests.** `a_mapping_from_before_a_restore_gives_way_to_one_that_was_applied_since`, `applying_the_backups_own_fleet_ends_a_mapping_from_before_the_restore`,
`which_fleet_is_later_goes_by_when_it_was_applied_and_not_by_its_version` and `the_fleet_of_roots_that_are_founded_anew_is_the_latest_unless_it_undoes_a_change_of_sensors`.

**Cost.** About 16 bytes in a config, and new fields in the wire, the snapshot and the note. The reply to a change of fleet has `confirms_backup`.
