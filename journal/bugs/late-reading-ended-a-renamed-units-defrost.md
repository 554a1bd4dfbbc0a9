# After a unit was renamed, a late reading made an old defrost page

**Found by** two outside tests, of alarms and of the clients' record.

**How it showed.** An explained excursion was over, and `unit` was renamed on the probe and the heater. One late reading said that the heater was on in mid-defrost. The excursion lost its explanation, and paged.

**Cause.** The reading had the new unit's number, which is no cause in the old unit, so it ended the spell there.

**Fix.** [A reading has the labels of its own time](../labels-of-its-own-time.md), which also says what that costs.

**Test.** `readings_come_to_the_same_whether_they_are_on_time_or_late`.
