# An edit of a rule and a move in one outage dropped the rest of an excursion

**Found by** an outside test of excursions.

**How it showed.** The only listing was cut at the edit. The 30 warm readings that followed counted, and were in no excursion.

**Cause.** The roots hold back a run under the new rule as a repeat of the listed one. If both were cut, it was dropped without comparing their ends.

**Fix.** It is dropped only if the listed one reaches as far.

**Cost.** None.

**Test.** `a_run_is_listed_past_an_edit_of_its_rule_though_its_sensor_moves_in_the_same_outage`.
Its first version passed without the fix, since the new rule confirmed the run first. It now has the run listed before the outage.
