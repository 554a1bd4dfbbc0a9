# A new rule misses a sensor whose retirement is dated after its `since`

**How it showed.** The simulator found it, with seed 5516879. A depot boots five minutes fast, one of its sensors is retired, and it is cut off. A rule that the sensor's last run satisfies is then put.
That run ends after the rule's `since`, by the depot's log time, and is not listed.

**Still open.** It has been shrunk to those four steps, but its cause has not been traced. It may be that [a depot with no sensor that the rule can match](rule-begins-in-covered-time.md) does not move `since`.

**Test.** `known_issue_a_new_rule_misses_a_sensor_whose_retirement_a_fast_log_dates_after_its_since`.
