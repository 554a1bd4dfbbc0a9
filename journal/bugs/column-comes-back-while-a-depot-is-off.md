# A window loses readings if a column comes back while their depot is off

**How it showed.** The simulator found it, with seed 5513750. While a depot was off, one of its sensors was relabelled, a column was dropped and added again, and the roots were backed up and restored.
When the depot returned, the window that had been open showed 0 for readings that it covered.

**Cause.** After a restore, a depot tells which of the roots' sensors is which by their labels. The roots had filled the column of the sensor's old number from its new row. The depot took that number for one that it
had never had, and offered its own as forgotten.

It took no dropped column, as reading showed. A column was added after the backup, a sensor was relabelled in it, and the restored roots were given the newest fleet before the hubs were back, as the guide advises.
A tester met that too. The sensor's covered readings counted twice for as long as another depot of its hub was away, and an open excursion was listed twice. So it was if the column came in the same change as a relabel.

**Tried.** Passing over blank labels does not help, since the column is filled. To match any retired sensor by position would list readings as lost that now count rightly.

**Fix.** Labels can change with their columns, so they no longer decide for a sensor that the depot has been told of before. Each change that adds sensors to a depot is named by a hash of those and of all before
(`query/lineage.rs`). A config carries these, and the depot keeps its numbers for each list that it has seen. Restored roots' list is matched by the longest beginning that it knows, and only the rest by labels.

**Tests.** `an_open_window_keeps_a_relabelled_sensors_readings_if_a_column_came_back_while_its_depot_was_off`, `restored_roots_may_be_given_a_column_with_its_later_texts_before_the_hubs_are_back`.

**Cost.** About 12 bytes for each of a depot's last 256 such changes, in the catalog, its config and its note. The note keeps the numbers of up to 32 earlier sets of roots. A backup of release 0.2.0
has no hashes, so its sensors are matched by position with those that the depot had under that release, as they were then. `the_sensors_in_a_backup_of_the_last_release_are_known_again_however_a_column_is_filled` shows that.
A tester showed that two such backups can have other labels in one position, so they must also agree in the columns that there were then.
That test is `a_backup_of_the_last_release_is_not_matched_by_position_against_its_own_labels`.

**A column that came back under 0.2.0.** That release changed the text in place, so the check of the columns refused a true match, and a tester saw covered readings count twice while another depot was away.
If it was dropped under that release and came back after the upgrade, they left their rows until the depot next reported.
A restore now leaves in that check only the columns that the backup's queries and rules read. Nothing was counted by the others, so the depot's claim can correct them. The test is
`a_backup_of_the_last_release_is_matched_by_position_though_a_column_that_it_does_not_read_came_back`.

**What is left.** The column may have been read, by a query that was deleted before it was dropped. The depot then sees just what it sees if the position has another sensor. The backup's cursor does not
tell the two apart, since it covers both. A match would count readings under wrong labels for good, whereas the double count of readings ends when the hub's depots are all back, so it is still refused.
The test is `known_issue_a_backup_of_the_last_release_is_not_matched_if_a_column_that_it_reads_came_back`.

**It costs excursions too,** as a tester found, and with no depot away. The backup's sensor is given a new number that ends at once, and the true one is claimed beside it. So an open excursion is listed twice, for good.
No fix has been tried. The test is `known_issue_an_excursion_is_listed_twice_if_a_backup_of_the_last_release_is_not_matched`.

That tester then restored a later backup of 0.2.0, which lacks the column. The depot took the newest list that fitted by position, which was the wrong match, and a sensor that was still warm had no open excursion.
That came with the check of the columns. Of lists that fit equally far, the depot now takes the one that a hash bears out (`a_backup_that_was_not_matched_does_not_mislead_the_restore_of_one_that_is_known_by_its_hash`).
There is no such hash if the depot's sensors changed between that backup and the upgrade. And if the first backup is restored again instead, the time between the two restores is in no excursion. No fix has been tried
for either. `known_issue_a_backup_of_the_last_release_that_was_not_matched_misleads_the_next_restore` shows the first. These tests show the depot's numbers, from which the excursions follow.
