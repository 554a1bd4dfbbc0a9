# `too_late` was raised for the first window of a sliding row, with nothing late

**Found by** [a review](../runs/review-of-kept-messages.md) on real processes, which has the steps.

**How it showed.** A network began halfway through a window of a count with `below`, whose `over` equalled its `every`. `too_late` then stood for an hour.

**Cause.** `missed_breach` judged a window that began before its query or its sensors. The judge of rows already excused that, by a rule that only it had.

**Fix.** Both now ask `was_there`. A limit that a row would be past with no readings does not count in a window that its group missed part of.

**Not taken.** Passing over every such window. That would hide a true breach in it, such as a low mean.

**Test.** `too_few_readings_are_too_late_only_in_a_window_that_its_sensors_were_there_for`.

**Cost.** None.
