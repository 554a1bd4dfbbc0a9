# An alarm on a `CASE` with no `ELSE` never cleared, and hid the next breach

**Found by** an outside test of alarms, on real processes with no fault.

**How it showed.** An alarm on `max(CASE WHEN value > 8 THEN value END)` paged once. When all was well the row was null, and the alarm stood for good. Another fridge at 25 then paged nobody.

**Cause.** A null row was taken for missing readings, unless the `WHERE` tested them. An aggregate can pick among readings too.

**Fix.** `Catalog::may_match_none` also looks at the first aggregate: for a `CASE` that tests readings and can give NULL, and for a divisor that counts only some.

**What is left.** A `CASE` that gives just 1, then 0, and otherwise NULL looks like a condition that is used as a number, so its null still clears nothing. Nor does one from dividing by a plain `sum(value)` of zero.
[A review](../runs/review-of-alarms.md) showed the first on real processes, and found two more: dividing by a condition, and comparing a `CASE` that has no `ELSE`. No fix has been built for these.

**Cost.** As with a `WHERE`, such a row is well in a window with no readings, if no source is stale.

**Test.** `a_null_row_may_be_well_only_if_some_condition_picks_among_its_readings`.
