# The inbox dropped a queue whose sensor had come and gone

**Found by** [the oracle](../no-timer-decides-a-fate.md), in 5 of the first 300 seeds once it owed messages across moves.

**How it showed.** A depot was off while a sensor came and left again. It took its broker's queue before it heard, and the messages without times counted nowhere, with no alarm.

**Cause.** The inbox gave each the time of its arrival, and left out what came after the sensor's stay had ended.

**Fix.** It goes by the earliest that a queued message can have been published. The reading is then passed on, as at a linked depot.

**Cost.** None.

**Test.** Seeds 86, 131, 171 and 233 of `each_message_counts_once_and_in_its_place_whatever_befalls_its_depots`.
