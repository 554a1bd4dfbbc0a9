# A window loses readings if a column comes back while their depot is off

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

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
A tester showed that two such backups can have other labels in one position, so at first they also had to agree in the columns that there were then.

**A column that came back under 0.2.0.** That release changed the text in place, so the check of the columns refused a true match, and a tester saw covered readings count twice while another depot was away.
If it was dropped under that release and came back after the upgrade, they left their rows until the depot next reported.
A restore now leaves in that check only the columns that the backup's queries and rules read. Nothing was counted by the others, so the depot's claim can correct them. The test is
`a_backup_of_the_last_release_is_matched_by_position_though_a_column_that_it_does_not_read_came_back`.

**That check cost excursions,** as a tester found, if the backup did read the column. Its sensor was given a new, empty number, and the true one was claimed beside it, so an open excursion was listed twice.
The depot kept that wrong match for the next restore, after which a sensor that was still warm had no open excursion, or a part of its run was in none.

**Fix.** The check is gone. Release 0.2.0 matched by position whatever the labels, so the position is always what its backup has counted. Where the backup has another text, the depot ends that number and offers the text that it has,
and the roots now take that even in a column that they read, if both sensor and column are from that release. The run keeps its entry, and is cut at the restore as at any relabel. If the roots decline, the readings since the backup are listed as `lost`.

The tests are `a_run_keeps_its_number_in_a_backup_of_the_last_release_though_a_column_that_it_reads_came_back`, `a_backup_with_another_text_does_not_mislead_the_restore_of_one_that_is_known_only_by_position`,
`readings_do_not_count_under_another_text_that_a_backup_of_the_last_release_has_in_their_position` and `they_are_listed_as_lost_if_the_roots_decline_to_correct_that_text`.

It costs such a sensor a fresh start even if the fleet is applied before the hubs are back, and a further restore can then cut its run once more. A stolen key can do [a little more](../../SECURITY.md).

**What is left.** That number's readings all count under the depot's text, as they did before this fix, and those that the backup covers in open rows move there. While another depot of its hub is away, their old part cannot be taken out.
One number has readings under two texts, and 0.2.0 kept no record of when the text changed. To keep the backup's text was tried: readings that an upgraded depot had logged under another then counted wrongly for good.
To list them as `lost` would take other sensors' readings too. The test is `known_issue_covered_readings_change_rows_if_a_column_that_a_backup_of_the_last_release_reads_came_back`.
