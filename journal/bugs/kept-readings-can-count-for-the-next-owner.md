# Kept readings count for the next owner, if a sensor is added, retired and added again in one outage

It is [open](../../docs/known-issues/wrong/kept-readings-can-count-for-the-next-owner.md), and no fix has been tried.

**Found by** [a review](../runs/review-of-kept-messages.md) on real processes, which has the steps.

**Cause,** by the code. `ingest_kept` takes the name's last stay, and should take the one that admitted the reading.
