# A late value that had stood until a new limit was never listed

**Found by** an outside test of the change that gives [a reading the labels of its own time](../labels-of-its-own-time.md). Release 0.6.0 did not have it.

**How it showed.** A sensor with a `period` stood at 15 for 25 s under a rule of 10 s, and then `max_c` changed. Heard on time, it was listed. If its one warm reading came after the change, it was not.

**Cause.** The reading now has the retired number, so a cut ends its run. A restatement counted the time up to a reading that fails, but none up to a cut. It called such a run an excursion only if it was listed already. The judge that plays a story on time and late has no sensor with a `period`.

**Fix.** A value stands until the log heard of the relabel, or until the next reading if that is sooner. The log's facts have that time: it is when they first had the next number of the stay. Counting to the next reading would have let a value stand across the relabel.

**Cost.** A backlog that stops at a warm reading is listed until the rest disproves it. Such a run is thin, so its page waits a little. The same holds for the live readings of a slow clock, until that reaches the relabel. A run that is first listed with its next reading still has that reading's time as its `end`, and not the relabel's.

**Test.** `a_late_value_that_had_stood_until_a_relabel_is_listed`. `a_late_value_does_not_stand_past_a_relabel` guards the other side.
