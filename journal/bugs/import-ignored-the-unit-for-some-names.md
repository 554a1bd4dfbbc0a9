# `--unit F` was ignored for `Freezer RH`

**Found by** an outside test that took its cases from public reports and real loggers' files. The right-hand side of a freezer and a `Battery room` were stored in °F as if in °C.

**Cause.** One word in a name made the column another measure, which was taken as it is whatever `--unit` said.

**Fix.** Only a unit such as `%` exempts a column. A name alone refuses the file under `--unit F` or `K`, until `--overrule`. See [the decision](../import-obeys-or-refuses.md).

**Cost.** `Humidity` with no `%` must be imported apart from temperatures that need `--unit F`. The test that spared it now demands that refusal.

**Test.** `a_name_exempts_no_column_from_the_unit`, in `crates/import/tests/files/doubts.rs`.
