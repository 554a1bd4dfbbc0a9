# `--sensor` took the room's column for the unit's

**Found by** an outside test that took its cases from public reports and real loggers' files. Beside `Dewar 1 temp`, `Rostock freezer` or `Probe`, the column `Room temp` was read, and a dewar at -190 °C was stored at 21. The preview did not name the column.

**Cause.** Words that began with `dew` or `ros` passed for a dew point, and a column that said `temp` outranked one that did not.

**Fix.** There is no ranking. Every other column of numbers must be explained: by its unit, by the whole word that its name ends in, or by its cells. The preview names the column. See [the decision](../import-obeys-or-refuses.md).

**Cost.** A file with an unexplained column of numbers needs `--column`.

**Test.** `numbers_that_nothing_explains_may_be_the_sensors`, in `crates/import/tests/files/doubts.rs`.
