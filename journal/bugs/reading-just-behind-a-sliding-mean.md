# A reading just behind a sliding mean of one window raised nothing

**Found by** the fix of [the wider case](reading-just-behind-a-sliding-row.md), which left it open.

**How it showed.** With `over` equal to `every`, a reading that came 2 s late put its window's mean past the limit, and raised neither `breached` nor `too_late`.

**Cause.** Its entry looks like the usual end of a window, and an entry was judged only by itself.

**Fix.** The roots still have the whole window. They work out the last row that had it, and raise `too_late` if that is surely past a limit for which no alarm has stood.

**Test.** `a_reading_that_puts_a_rows_only_window_past_its_limit_just_after_its_end_raises_an_alarm`, for every aggregate.

**Cost.** One reading of each such row, in each report that ends its window.
