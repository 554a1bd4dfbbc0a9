# `too_late` can be raised for the first window of a sliding row, with nothing late

It is [open](../../docs/known-issues/wrong/too-late-can-be-raised-with-nothing-late.md), and no fix has been tried.

**Found by** [a review](../runs/review-of-kept-messages.md) on real processes, which has the steps.

**Cause,** by the code. `missed_breach` judges a window that began before its query or its sensors, and should pass that over.
