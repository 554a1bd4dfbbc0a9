# Dates that a spreadsheet had half rewritten were spread over 17 years

**Found by** an outside test that took its cases from public reports and real loggers' files. Of a real file's 43,423 readings, 17,280 landed in 2001 to 2012: a spreadsheet had turned `09/01/26` into `2009-01-26`, and left `08/31/26` as text.

**Cause.** Each row's date was read by its own form.

**Fix.** The first reading fixes the form, even with `--dates` and `--overrule`. Only dates that can be read in one way may be mixed. See [the decision](../import-obeys-or-refuses.md).

**Cost.** A mix of `08/31/26` and `09/01/2026` is refused too, though it is usually harmless.

**Test.** `the_first_reading_fixes_how_dates_are_written`, in `crates/import/tests/files/doubts.rs`.
