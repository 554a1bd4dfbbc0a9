# Dropping a column changed what an ended rule meant

**How it showed.** Two rules were deleted and their column dropped while a depot was offline. Its real excursion was never listed,
and one that never happened was.

**Cause.** An ended rule stays until every depot has reported past its end, but only rules in force kept their columns. So it was
judged on empty labels, or on the next column to take that place.

**Fix.** When a column goes, each ended rule that reads it is worked out for every sensor from the old labels, and keeps those
results.

**Tests.** `an_ended_rule_keeps_its_meaning_when_its_column_is_dropped_or_replaced`.

**Cost.** A new field in the catalog, with about 3 bytes for each sensor under such a rule until the rule is forgotten.
