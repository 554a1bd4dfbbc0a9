# An excursion could stay open when its sensor started afresh

**How it showed.** It was found by reading. A sensor's period confirmed a run, and was then removed. The sensor's next reading had no `previous`, as
happens where another disk's readings came between. The excursion never ended, or was merged with the sensor's next.

**Cause.** A depot works its runs out from its log, which does not show a period that is gone, or a start that has been trimmed. A reading that fails
the rule therefore ends any run that *may* be listed. A fresh start ended only one that was known to be.

**Fix.** Both ask the same question. The root ignores the end of a run that it does not have.

**Test.** `a_sensor_that_starts_afresh_ends_a_run_that_is_no_longer_known_to_be_confirmed`.

**Cost.** At most one more event for each sensor and rule at a fresh start.
