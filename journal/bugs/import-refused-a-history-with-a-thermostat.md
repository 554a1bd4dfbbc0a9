# No options read Home Assistant's history with a thermostat

**Found by** an outside test that took its cases from public reports and real loggers' files. `--rows` asked for `--column`, which cannot be given with it.

**Cause.** One column was chosen for the whole table, before the rows were.

**Fix.** Each `--rows` takes the only column that may have temperatures in its own rows. If there are two, a heading among its texts chooses. See [the decision](../import-obeys-or-refuses.md).

**Cost.** None that we know of.

**Test.** `rows_choose_their_own_column`, in `crates/import/tests/files/doubts.rs`.
