# A new query's past was paid for as if every window had an entry

**Found by.** The simulator, in seed 931027.

**How it showed.** After a sliding query of 2,000 windows, no depot at that hub was granted any past for minutes, with a seventh of the limit in use.

**Cause.** A hub charged each grant for its cells times its windows, though most windows were from before the first reading.

**Fix.** The charge is an advance, and the report that uses the grant settles it.

**Tests.** `a_new_sliding_row_does_not_wait_for_budget_that_its_empty_windows_do_not_need`.

**Cost.** None.

**Left.** A past that really has thousands of entries still takes over 30 s under a small limit.
