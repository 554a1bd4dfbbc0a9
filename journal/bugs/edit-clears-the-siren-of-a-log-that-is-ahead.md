# An edit of a rule gave an all-clear, if the depot's log was ahead

**Found by** an outside test of sirens. It was in no release in this form.

**How it showed.** A depot had once started with a fast clock. At each edit of its rule, the siren got an empty list for about a second.

**Cause.** Two fixes met. One dates a cut by the true time. The other bridges a cut that is under 10 s old, and measured that in log time.

**Fix.** A cut is also recent if it is within 10 s of its sensor's last reading, by that reading's own time.

**Test.** `an_edit_of_a_rule_gives_no_all_clear_while_a_warm_sensors_next_reading_is_due` has that case now.

**Cost.** None.
