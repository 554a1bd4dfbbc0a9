# One sensor's wait gave another's kept readings to its next owner

**Found by** [a review](../runs/review-of-kept-readings.md) on real processes. In one outage a sensor was moved in and out, and another was moved in, retired and added again. The first one's reading counted at its next depot, for its next owner. No release had this.

**Cause,** by the code. While one reading's stay was in doubt all were held back, but the depot was still told that they had been logged. So it dealt with the move away first.

**Fix.** The fix that brought the wait is undone.

**Test.** `a_visitors_kept_reading_stays_though_another_sensor_is_retired_and_added_again`.

**Cost.** [The bug that it cured](kept-readings-can-count-for-the-next-owner.md) is open again.
