# A second limit paged again for groups that had left

**Found by** [a review](../runs/review-of-alarms.md) on real processes, with a real Alertmanager. It came with [the judging of rows that have lost their sensors](sliding-breach-of-a-group-that-has-left.md), and was never released.

**How it showed.** A sliding maximum with `above` paged for a sensor, which was then retired. The query was given a `below` too, and the old breach paged again.

**Cause.** A trouble's name has a side only if its query has two limits, and `left_behind` looked for the episode by name.

**Fix.** An episode of the same group counts under either name, if it was for the same side. One for the other side does not, since that would hide a breach.

**Test.** `another_number_of_limits_raises_no_alarm_again_for_a_group_that_has_left`.

**Cost.** None.
