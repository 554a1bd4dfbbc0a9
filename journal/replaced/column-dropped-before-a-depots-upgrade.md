# A sensor counted under an empty label, if a column was dropped before its depot's upgrade

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** A tester made a backup whose queries and rules read `kind`, added a vaccine sensor, and dropped that column while the depot was on release 0.2.0. The depot was upgraded and
became current, and the backup was restored. The sensor's readings counted under `kind = ''`, its excursion was gone, and nothing was listed in `lost`.

**Cause.** A [note without labels](note-without-labels.md) is told them at its first welcome, but only in the columns that the fleet then has. The depot claimed those as if they were whole, and the
restored roots filled the rest as for a sensor that never had them. A sensor that had been relabelled got the backup's text instead.

**Fix.** The note marks labels that it was told late, by an entry with an empty name, so its format is the same. If restored roots lack such a sensor, and their backup reads a column that it has no text for,
the depot forgets its labels. It is then neither claimed nor taken for a successor, and its readings since the backup are listed as `lost`. Columns that the backup does not read, or that came after the restore,
cost nothing. The roots' lineage says which those are, but not of a depot that had no sensors under roots of 0.2.0. At first any column that a sensor lacked there was taken to be read. A tester found that this
lost all of a depot's readings if a column had merely been added, and the roots were then founded anew. Now such a depot keeps its labels: `a_column_that_is_added_after_a_depots_upgrade_costs_no_sensor_when_roots_are_founded_anew`.

**Tests.** `a_text_that_was_dropped_before_a_depots_upgrade_is_not_made_up_after_a_restore`, and `a_newer_sensor_is_taken_back_if_its_depot_knows_every_text_that_the_backup_reads` for what must still count.

**Cost.** The lost ranges [take other sensors' readings with them](upgraded-amid-a-restore.md). A sensor that was added after the drop, and before the upgrade, is lost too, since the note cannot tell that it never had the column.

**Still open.**

- The readings are lost. Roots of 0.2.0 keep nothing of a dropped column, so then no fix is possible. Upgraded roots keep its texts, and could send them, which takes a change of the wire that was not made.
  `known_issue_a_column_that_was_dropped_before_a_depots_upgrade_loses_a_newer_sensors_readings_in_a_restore`
- So the column is still filled in if the backup has no sensor at that depot: `known_issue_a_dropped_column_is_empty_after_a_restore_if_the_backup_has_no_sensor_at_that_depot`.
- A column that upgraded roots both added and dropped while the depot was on 0.2.0 is still filled in, since the lineage names only that release's columns. Two ways were weighed and not built. If the depot doubted every column,
  it would lose readings for any that nothing reads, or that was added since. If the roots declined the claim, the depot's whole offer would go with it, and a relabelled sensor, which is never claimed, would still be wrong.
  `known_issue_a_column_that_came_and_went_between_the_roots_upgrade_and_a_depots_is_empty_after_a_restore`
- The column is also filled in if the roots are founded anew from a fleet that has it and lacks the sensor, since their lineage names no column of 0.2.0. A tester found this, with 16 readings that counted under `kind = ''`.
  No fix was tried. It came back with the change that lets such a depot keep its labels. We kept that, since without it all of the depot's readings were listed as lost, in this case and also when a column had merely been added.
  `known_issue_a_column_that_was_dropped_before_a_depots_upgrade_is_empty_if_roots_are_founded_anew_with_it`

If the fleet is applied with that sensor before the depot reaches the restored roots, its readings count under the text which that fleet gives it, as when a column is added.
