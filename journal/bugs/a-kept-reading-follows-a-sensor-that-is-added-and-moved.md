# A kept reading counts for the next depot and owner, if its sensor is added and moved away in one outage

It was fixed by [the inbox](../the-inbox-is-a-branch.md). What follows was written before that.

**Found by** [a review](../runs/review-of-kept-readings.md) on real processes. A sensor was added at a depot that was cut off, read, and was moved on for another owner. The reading counted at the second depot, for that owner.

**Cause.** It was not traced. Probably the readings wait for the addition's time, and the move away does not wait for them: `awaits_kept` knows only sensors that a move brought.
