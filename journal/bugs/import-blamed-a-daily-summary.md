# Times that could not be read were blamed on a daily summary

**Found by** an outside test that took its cases from public reports and real loggers' files. Times as C, JavaScript or Go print them got "found no table", with no line. While fixing that we found worse: rows under a month's name in another language, such as `Okt 1 2026 10:00`, were dropped in silence if they came first or last.

**Cause.** A time that could not be read was never quoted. One that began with a letter passed for a label, such as that of a total.

**Fix.** A cell that has a time of day and cannot be read refuses the file, and is quoted with its line. No new form of time is read. See [the decision](../import-obeys-or-refuses.md).

**Cost.** None that we know of.

**Test.** `a_time_that_cannot_be_read_is_quoted_and_never_passed_over`, in `crates/import/tests/files/doubts.rs`.
