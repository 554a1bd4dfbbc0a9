# A daily log was dated at midnight

**Found by** an outside test that took its cases from public reports and real loggers' files. `2026-03-10 00:00:00` beside a column `Time` gave midnight.

**Cause.** The first column was a whole time, so the second was never looked at.

**Fix.** Times that are all midnight, beside a column that is headed only as the time, are dates. Beside any other column of clock times, `--time` must choose. See [the decision](../import-obeys-or-refuses.md).

**Cost.** None that we know of.

**Test.** `dates_at_midnight_take_the_times_beside_them`, in `crates/import/tests/files/doubts.rs`.
