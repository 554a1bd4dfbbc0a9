# The archive's readers did not name pending readings that came over a week late

**Found by** an outside test of the operator's tools.

**How it showed.** A moved logger uploaded a month, which was pending. `record` of that month said nothing of it.

**Cause.** An object's name did not cover its pending readings, so readers opened all that was logged up to a week after the period, and no more.

**Fix.** The name covers them, as it does rejected ones. Opening every later object would cost 1,500 requests for each day since, at Coldway's size.
An object that 0.4.0 named keeps the week's bound, unless it is merged.

**Test.** `every_command_names_pending_readings_that_were_uploaded_a_month_late`.
