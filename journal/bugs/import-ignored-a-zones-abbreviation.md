# `Date-Time (MST)` was not held against `--zone`

**Found by** an outside test that took its cases from public reports and real loggers' files. July under `(MST)` was read as Denver's summer time, an hour early.

**Cause.** A zone that was stated in a form that we did not parse counted as unstated. So did a column of zones.

**Fix.** A word in the times' heading, or in a line on zones, is an abbreviation if the database of zones has it. Each row must then be in it. A column of offsets or zones is read too. See [the decision](../import-obeys-or-refuses.md).

**Cost.** A file that says `CET` all year needs `--overrule` for its summer.

**Test.** `an_abbreviation_or_a_column_of_zones_holds_for_each_row`, in `crates/import/tests/files/doubts.rs`.
