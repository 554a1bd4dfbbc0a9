# `too_late` can be raised for the first window of a sliding row, with nothing late

It is [open](../../docs/known-issues/wrong/too-late-can-be-raised-with-nothing-late.md), and no fix has been tried.

**Found by** [a review](../runs/review-of-kept-messages.md) on real processes, which has the steps.

**Cause,** by the code. `missed_breach` judges a window that began before its query or its sensors, and should pass that over.

**Fix to try.** The judge of rows already excuses this, in `Test::crossings`: a limit that `value_without_readings` is past does not count in a window that began before its group's `Lifetime`. `missed_breach` should share that rule. To pass over every such window would hide a true breach in it, such as a low `min`.

**Test.** `known_issue_a_window_that_began_before_its_sensors_is_too_late`.
