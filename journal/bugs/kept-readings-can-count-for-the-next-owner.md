# Kept readings counted for the next owner, if a sensor was added, retired and added again in one outage

That is fixed. It is still [open](../../docs/known-issues/wrong/kept-readings-can-count-for-the-next-owner.md) if the sensor is then moved away in the same outage.

**Found by** [a review](../runs/review-of-kept-messages.md) on real processes, which has the steps.

**Cause.** `ingest_kept` took the name's last stay.

**Fix.** The depot asks the roots when each later addition was applied, and `Stranger::kept_for` picks the stay in which the message arrived. One that arrived between two stays goes to the earlier.

That alone worked in under half of the runs. A depot that was cut off can log a change of fleet at the last time that it had sealed, which is before the outage. The reading then seemed to follow its sensor's retirement, was made pending,
and was judged again under the working number. Now intake has no such doubt of a kept reading of an earlier stay. The roots revive its number, as for a relabel.

**Test.** `a_kept_reading_counts_for_the_owner_that_its_sensor_had_when_it_came`.

**Cost.** One more question to the roots for each such addition. All kept readings wait for its answer.

**What is left.** A move ends both stays at once, and `Depot::place` then gives the last number of the two. `Judge::number` shares that choice with offers after a restore, so it was left alone. No fix has been tried for it.
