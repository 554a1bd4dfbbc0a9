# Renaming or replacing a sensor in an outage can double or drop its kept readings

It is [open](../../docs/known-issues/lost-or-doubled/a-rename-in-an-outage-can-double-or-drop-kept-readings.md), and no fix has been tried.

**Found by** [a review](../runs/review-of-kept-messages.md) on real processes, which has the steps.

**Cause,** by the code. `read_again` knows a rename only by an equal value, and should go by the path. This came with keeping messages whole, which cured a wrong value that needed no fault, so that stays.
