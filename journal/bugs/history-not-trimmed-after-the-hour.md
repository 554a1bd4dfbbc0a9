# Uploaded history was not trimmed once a long window had begun

**How it showed.** The harsh benchmark, in [two runs](../runs/third-check-of-the-fixes.md#the-harsh-benchmark) that began 35 s before a whole hour. Depots with a retention of 10 s kept readings that were three days old,
and the lab said that its trims had no effect. We first took that for the lab's mistake. But expired readings are to be dropped once a minute, so it was the depot's.

**Cause.** The search for a time to trim to starts where the longest open window does, and steps back by log time until each sensor has its last day. History that was logged in a moment takes up no log time, so a step of a day
passed the whole log. It was found only if the search happened to start at its end, as it does until the next window begins. Otherwise it stayed for a day.

**Fix.** If the steps find nothing to trim, the depot looks once more, at the last log time before any reading of the last day. That time must pass the same check as any other.

**Test.** `history_can_be_trimmed_though_a_long_window_has_begun_since_it_was_logged`. An older test demanded that the quick search miss such history, and now demands that it find it.

**Cost.** Up to three more looks at the log a minute, at a depot whose retention is under a day.
