# The names above a short row of units were lost

**Found by** an outside test that took its cases from public reports and real loggers' files. `--column Temperature` found no such column.

**Cause.** The row of units began with a pattern of times, so it passed for the names. A row above counted only if it was exactly as wide.

**Fix.** A wider row of text above it counts too, if it names the time. See [the decision](../import-obeys-or-refuses.md).

**Cost.** None that we know of.

**Test.** `a_summary_or_a_short_row_of_units_may_stand_above_the_rows`, in `crates/import/tests/files/doubts.rs`.
