# A reading counts at two depots, if its sensor is moved in, out and in, and retired, in one outage

It was fixed by [the inbox](../the-inbox-is-a-branch.md). What follows was written before that.

**Found by** [a review](../runs/review-of-kept-readings.md) on real processes. The reading of the stay at the other depot counted at both, though it had a time. Without the retirement it counted once.

**Cause.** It was not traced. The depot that was cut off counts that kept reading under its last stay.
