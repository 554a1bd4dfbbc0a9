# A value from around the items counted once for each, and never if there were none

**Found by** an outside test of clients and connectors, in release 0.6.0.

**How it showed.** A gateway sent three probes and `openings: 1`. Five messages summed to 15. With an empty list they summed to 0, with no alarm.

**Cause.** Every rule was run for every item, those with `../` too, and only for items.

**Fix.** Such a value is read once for each name that it gets, by the message's own time if it has one. What no item has read is read afterwards.

**Test.** `a_value_from_around_the_items_counts_once_however_many_there_are`.

**Cost.** A mapping that gave such a value to each of a list of timed samples now has one reading of it for each message.
