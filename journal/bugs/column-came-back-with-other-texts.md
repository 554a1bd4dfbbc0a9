# After a restore, readings count under another text of a column that came back

**How it showed.** A tester backed up a sensor with `kind=dairy`, dropped that column, added it again with `vaccines`, logged ten readings and restored. All eleven counted as dairy, and nothing was in `lost`.
Another tester showed the same for a sensor that the backup lacks, and for a text that changes and changes back.

**Cause.** A column that comes back changes a sensor's labels with no new incarnation. The depot keeps both texts, and takes either for a match.

**Tried, and undone.** The depot noted when the text had changed, and listed the stretch as `lost` if restored roots had not covered it that far. Both testers' scripts then passed. But a stretch is lost
for all of a depot's sensors, and whether or not any query uses the column. In seed 5514247 the roots started anew, and a depot's whole intact log stopped counting for a column that nobody asked about. That is worse than the bug.

**Fix.** No sensor's number now stands for readings under two texts.

- The roots keep each sensor's text when a column is dropped, and give it back when the column returns. Where the fleet says otherwise, that is an ordinary relabel, and `fleet apply` lists it.
  This also mends a case that needed no restore, found by reading: what a depot logged as dairy while it was cut off counted as vaccines.
- Restored roots may never have had the column. If they are given it with another text, the depot ends that sensor's number and offers them `Claim::EndedUnder`, with the text that it had. They retire the number
  under that text and add a successor. They hear this at any time until the depot has reported under the new column, and change no text that a query has already counted by.

**Tests.** `a_column_that_comes_back_relabels_only_the_sensors_whose_text_differs`, and in `sim/cases/restores.rs`: `after_a_restore_readings_keep_the_text_of_a_column_that_was_dropped_and_added_again`,
`a_depot_that_is_cut_off_counts_its_readings_under_the_text_that_a_column_had_before_it_was_dropped`, `a_depot_that_is_cut_off_keeps_its_texts_though_restored_roots_fill_the_column_otherwise`,
`readings_keep_the_text_of_a_column_that_two_sets_of_roots_filled_differently` and `random_restores_and_changes_of_columns_count_every_reading_under_its_own_texts`. They replace the known issue's
test, which gave a depot a change of text that no root makes any more.

**A case that the fix missed.** The simulator found it, with seed 1224 of that last test. Restored roots took back two numbers of one name without the column, and filled it alike for both before the depot had heard. The depot took one
for the other, and excursions went unlisted. The roots now keep a claim's texts for columns that they lack. The test is `sensors_that_are_taken_back_keep_their_texts_in_a_column_that_the_roots_are_yet_to_be_given`.

**Cost.** Such a sensor starts afresh in `latest`, as at any relabel. The texts of up to 16 dropped columns stay in the roots' state and backups. Three fields in the catalog, one in a config, and one kind of claim.
After a column is added, a stolen key can do [a little more](../../SECURITY.md). Of a column that release 0.2.0 dropped, only the depots have the texts.
