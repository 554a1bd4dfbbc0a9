# A reading just behind a sliding row raised nothing

**Found by** an outside test of alarms on late readings.

**How it showed.** A reading of 99 came a few seconds after its window had slid out of a row with a limit of 8. It raised neither `breached` nor `too_late`.

**Cause.** `too_late` allowed 15 s after a window had left the row. That grace is needed only where the row is a window or two long, since there the usual entry for a window's end can come as it leaves.

**Fix.** An entry is too late if its window has left the row, or will within 5 s, since the judge may not look in between. In a row that short, an entry that may be the usual one is too late only if it proves a breach for which no alarm has stood.

**Not taken.** Dropping the grace. Every row with `over` equal to `every` would then raise `too_late` at each window.

**Tests.** `a_reading_that_no_row_can_show_raises_an_alarm` and `the_usual_end_of_a_rows_only_window_is_too_late_only_if_it_proves_a_breach_that_was_missed`.

**Cost.** A reading in those last 5 s may raise both alarms. Where `over` equals `every`, a reading under 15 s late that only might have put a mean past its limit needed [another fix](reading-just-behind-a-sliding-mean.md).
