# A summary just above the rows refused the file

**Found by** an outside test that took its cases from public reports and real loggers' files. A logger's last line of settings has the count and the first and last times. No option helped.

**Cause.** Any line under the headings with a time and a number was a broken row.

**Fix.** Above the first row, such a line is passed over with a note if it begins with `#` or has a label in the time's place. See [the decision](../import-obeys-or-refuses.md).

**Cost.** None that we know of.

**Test.** `a_summary_or_a_short_row_of_units_may_stand_above_the_rows`, in `crates/import/tests/files/doubts.rs`.
