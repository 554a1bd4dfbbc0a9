# A fridge and a freezer were imported as one sensor

**Found by** an outside test that took its cases from public reports and real loggers' files. Rows that were told apart by a numbered `channel`, by `Series` or by `key` became one sensor with no word. A humidity of 55 became a temperature.

**Cause.** A column told series apart only if its heading had a listed word. Any other was taken as harmless.

**Fix.** A column is harmless only if something shows that it is. Any other that is mostly filled, and changes within a sensor's rows, refuses the file until `--overrule`. So does a second serial number above more rows, and a unit that changes from degrees to another measure. See [the decision](../import-obeys-or-refuses.md).

**Cost.** A text column with an unknown heading, such as a tracker's `Town`, needs `--overrule`.

**Test.** `a_column_that_changes_may_tell_two_series_apart`, in `crates/import/tests/files/doubts.rs`.
