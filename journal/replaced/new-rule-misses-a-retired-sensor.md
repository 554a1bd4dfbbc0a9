# A new rule misses a sensor whose retirement is dated after its `since`

> **Replaced.** Last present at f9d8a73c. [A rule now starts at the root's cursor, and ends where the depot hears](../rule-times.md).

**How it showed.** The simulator found it, with seed 5516879. A depot boots five minutes fast, one of its sensors is retired, and it is cut off. A rule that the sensor's last run satisfies is then put.
That run ends after the rule's `since`, by the depot's log time, and is not listed.

**Cause.** A new rule left out each sensor whose depot had been covered past its retirement. In a log that is ahead, such a sensor's last readings can be
after the rule's `since`. That was so for a depot that was online too, and the simulator had excused it, unless the rule applied to no other sensor there.

**Fix.** The root notes the covered time at which each retirement was shown. A new rule takes in the sensors for which that is after its `since`. Their depot looks back
as for any other, and the root cuts a run that is left open at the time that it noted.

**Tests.** `a_new_rule_lists_the_runs_of_a_sensor_whose_retirement_a_fast_log_dates_after_its_since` and `rules_may_change_as_a_log_that_is_ahead_loses_sensors_and_disks`.
The simulator now demands these runs.

**Cost.** A number in the snapshot for each retired sensor, and a list in each rule, which is empty unless a log is ahead. Release 0.2.0 noted no such times, so a sensor that it saw
retired is still left out.
