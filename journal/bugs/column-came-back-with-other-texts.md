# After a restore, readings counted under a column's earlier text

**How it showed.** A tester backed up a sensor with `kind=dairy`, dropped that column, added it again with `vaccines`, logged ten readings and restored. All eleven counted as dairy, and nothing was in `lost`.

**Cause.** A column that comes back changes a sensor's labels with no new incarnation. The depot kept both texts, and took either for a match.

**Fix.** The depot notes that the text changed. If restored roots have the earlier one, the stretch that they have yet to cover is listed as `lost`, as for any readings whose labels they cannot be told.

Counting them under the right text would need the roots to treat such a column as a relabel, and so to keep the texts of every column that was ever dropped. That was not built.

**Test.** `readings_do_not_count_under_the_text_that_a_column_had_before_it_was_dropped_and_added_again`.

**Cost.** A flag in the note. In that case all that the depot logged in the stretch stops counting, for its other sensors too. It is still in its log. Take a backup after adding a column again.
