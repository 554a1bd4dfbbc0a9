# Late readings raised no alarm on `mkt`

**Found by** an outside test of alarms on late readings.

**How it showed.** A logger uploaded warm readings after their window had been judged. The row settled at 24.2, with a limit of 8, and nothing was raised.

**Cause.** A window was judged again only if an entry came for the part of a query that has the alarm, which is its first. The first of `mkt`'s parts is a band that no ordinary reading is in.
Arithmetic on aggregates had the same fault. So had `too_late`, and a held row of several parts was not judged again when it was freed.

**Fix.** The backlog is given a cell, and finds its query itself. An entry that is too old for any row counts if the first aggregate reads its part.

**Tests.** `a_late_reading_has_its_window_judged_again` and `a_reading_that_no_row_can_show_raises_an_alarm` go through one table of aggregates, in every kind of window. `every_aggregate_is_in_the_table` fails if the parser offers one that it lacks.

**Cost.** One more look-up of a query for each entry.
