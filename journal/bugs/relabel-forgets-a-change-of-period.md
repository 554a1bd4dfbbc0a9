# A relabel gave a new period to all of a sensor's past

**Found by** the simulator, in seed 817593.

**How it showed.** A sensor gained a `period` and was relabelled in one outage. A lone reading from before both was listed as an excursion.

**Cause.** Changes of period are logged by number, and a run is followed under its last. That one had begun with its period.

**Fix.** Each number takes over the changes of the one before, and a difference between the two is one more.

**Test.** `a_value_is_judged_by_the_profile_of_its_time_though_that_changes_in_an_outage`, in twelve orders.
