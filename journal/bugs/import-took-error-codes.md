# Error codes were imported as temperatures

**Found by** an outside test that took its cases from public reports and real loggers' files. -275 °C, -888.88 °F and -9999 became readings, and one amid a thaw split its excursion.

**Cause.** Only kelvins were checked.

**Fix.** A temperature below absolute zero is no reading, and is counted in a note. Where only `--unit C` says that it is a temperature, the file is refused, since that option also serves to leave other measures as they are. See [the decision](../import-obeys-or-refuses.md).

**Cost.** Codes that are possible temperatures, such as 85 or -127, still count.

**Test.** `a_value_below_absolute_zero_is_no_reading`, in `crates/import/tests/files/doubts.rs`.
