# A retired sensor's breach paged again after a week

**Found by** [a review](../runs/review-of-alarms.md) on real processes, with a real Alertmanager. It came with [the judging of rows that have lost their sensors](sliding-breach-of-a-group-that-has-left.md), and was never released.

**How it showed.** A maximum with `over = "30d"` paged for a sensor, which was then retired. Eight days later the same breach paged again.

**Cause.** `left_behind` asked only `latest`, which forgets an episode after seven days.

**Fix.** It asks the history of alarms too.

**Not taken.** Passing over groups that left more than a week ago. That would miss a breach from a longer outage.

**Test.** `a_row_that_slides_for_longer_than_an_alarm_is_remembered_raises_none_again`.

**Cost.** Each round reads the history once for each query that has such a row past its limit. That has not been timed. The history keeps 100,000 alarms, so the breach still pages again after so many others.
`known_issue_a_breach_of_a_group_that_has_left_pages_again_once_it_is_forgotten` shows that, but not the same after a restore.
