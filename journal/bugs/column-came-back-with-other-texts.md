# After a restore, readings count under another text of a column that came back

**How it showed.** A tester backed up a sensor with `kind=dairy`, dropped that column, added it again with `vaccines`, logged ten readings and restored. All eleven counted as dairy, and nothing was in `lost`.
Another tester showed the same for a sensor that the backup lacks, and for a text that changes and changes back.

**Cause.** A column that comes back changes a sensor's labels with no new incarnation. The depot keeps both texts, and takes either for a match.

**Tried, and undone.** The depot noted when the text had changed, and listed the stretch as `lost` if restored roots had not covered it that far. Both testers' scripts then passed. But a stretch is lost
for all of a depot's sensors, and whether or not any query uses the column. In seed 5514247 the roots started anew, and a depot's whole intact log stopped counting for a column that nobody asked about. That is worse than the bug.

**Still open.** The fix that is left to try is for the roots to treat such a column as a relabel of each sensor whose text differs. They would have to keep a digest of each dropped column's texts.
That may also mend [the window that loses readings](column-comes-back-while-a-depot-is-off.md).

**Test.** `known_issue_after_a_restore_readings_count_under_another_text_of_a_column_that_was_dropped_and_added_again`.
