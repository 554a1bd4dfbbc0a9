# A sliding row's breach was never raised if its last sensor had left

It is fixed for a count or a maximum that is too high, and a minimum that is too low. It is open for the rest.

**Found by** an outside test of alarms, with a real Alertmanager.

**How it showed.** A probe was warm while its depot was cut off, and was then relabelled. The old label's sliding row showed the breach once the depot was back, and nothing was raised.

**Cause.** `read_current` passes over groups that have no sensor left. Tumbling windows are judged from the backlog, which has no sliding ones.

**Fix.** Such a row raises what more readings could not undo, unless an alarm stood when its sensors left, or has since. That alarm clears at once, and fires until it has paged.

**Still open.** A mean drifts as its readings slide out, so a row that was always well can pass its limit long after its sensor has gone. To tell the two apart, the roots must judge the row as it was when the late readings were entered. That has not been built.

**Tests.** `a_breach_that_is_found_in_a_sliding_row_after_its_last_sensor_has_left_is_raised_once`, and `known_issue_a_sliding_mean_is_not_judged_after_its_last_sensor_has_left`.

**Cost.** Lowering a limit can raise an alarm for a group that has left, while its readings are still in its row.
