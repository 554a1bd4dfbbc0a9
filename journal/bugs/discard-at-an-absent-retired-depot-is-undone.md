# A discard at an absent retired depot is undone when it reports

**Found by** a review of [the fix that allowed it](retired-depots-pending-readings.md), which had noted this as a cost.

**How it showed.** `pending discard` printed "10 discarded". The depot was brought back, and within 3 s all ten counted at their sensor's new depot.

**Cause.** The roots only set the cursor's count to zero. The depot's log still has the readings, and it never gets the order.

**Fix and test.** See [the later entry](discarded-readings-came-back.md).
