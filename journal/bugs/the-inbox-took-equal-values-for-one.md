# The inbox took equal values for one

**Found by** an outside test of brokers.

**How it showed.** A gateway sent all its doors in the depot's own JSON. One was retired and another added during an outage, and 8 of the new one's 10 readings were dropped.

**Cause.** That JSON has no places, so an equal value of a retired name passed for the same value under a new name.

**Fix.** Two values with no places are never one.

**Cost.** None.

**Tests.** `a_new_sensors_value_counts_though_a_retired_one_has_the_same`
