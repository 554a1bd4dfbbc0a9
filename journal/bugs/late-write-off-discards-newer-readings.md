# An order to discard that came back late took newer readings

**Found by** a review of the fixes to pending readings, on real processes. It was in no release.

**How it showed.** Only a given-up hub held a `pending discard` for a retired depot. That depot turned up with three newer pending readings. When the hub came back, they were discarded.

**Cause.** The entry said only that readings were written off. How far was read from the depot's cursor at each replay.

**Fix.** The entry has that log time.

**Test.** `a_write_off_that_comes_back_late_takes_no_newer_reading`. It needs the new field, so only the review's own steps were seen to fail.

**Cost.** Eight bytes an order.
