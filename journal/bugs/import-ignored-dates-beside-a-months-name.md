# `--dates ymd` was ignored for `26-Feb-13`

**Found by** an outside test that held the product against the specifications of formats. Three days of February 2026 became 26 February of three years.

**Cause.** Beside a month's name the day was always put first.

**Fix.** Such a date has no order until `--dates` or a stated pattern gives one. The day comes first, as before, once the rows go from `13-Feb-26` to `14-Feb-26`. See [the decision](../import-obeys-or-refuses.md).

**Cost.** A file of a single day needs `--dates`. One case in the test of forms of time now has a year of four digits.

**Test.** `two_short_numbers_around_a_months_name_have_no_order`, in `crates/import/tests/files/doubts.rs`.
