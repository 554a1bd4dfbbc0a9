# `--rows 57=fridge` took a freezer whose humidity was 57

**Found by** an outside test that took its cases from public reports and real loggers' files. The fridge got a reading of -18.2.

**Cause.** A text matched any cell.

**Fix.** It matches no time, counter or measurement, and must keep to one column. `HEADING=TEXT` names the column. See [the decision](../import-obeys-or-refuses.md).

**Cost.** None that we know of.

**Test.** `a_text_of_rows_is_no_measurement_and_keeps_to_one_column`, in `crates/import/tests/files/doubts.rs`.
