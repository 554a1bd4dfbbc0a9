# A value from around the items counted once for each, and never if there were none

**Found by** an outside test of clients and connectors, in release 0.6.0.

**How it showed.** A gateway sent three probes and `openings: 1`. Five messages summed to 15. With an empty list they summed to 0, with no alarm.

**Cause.** Every rule was run for every item, those with `../` too, and only for items.

**Fix.** Such a value is read once for each name that it gets, by the message's own time if it has one. It is read too if the list is empty.

An outside test of the first fix found three faults in it. The value lost its frame beside samples, and so counted at each hearing. It was read though every item was passed over. And it took the first item's time, which is old where a message repeats its last samples. It now takes the newest.

**Test.** `a_value_from_around_the_items_counts_once_however_many_there_are`.

**Cost.** A mapping that gave such a value to each of a list of timed samples now has one reading of it for each message.
