# A changed value was lost at a shared broker

**Found by** an outside test of brokers.

**How it showed.** A sensor reported 4 and moved. Of 5 and 6 under the same time, the 5 was rejected twice as a conflict.

**Cause.** The new depot lacked the 4, and so dated each a millisecond earlier than the old one did.

**Fix.** At a conflict the new depot moves all its values under that time on together, until they fit. To give each the next free time, as for readings with none, left a gap that the old depot does not have. The old depot also answers with a conflict for a change that it has yet to pass on.

**Cost.** One more question for each millisecond. With brokers of their own, a change back to the first value under a time from before the move is still taken for that value.

**Tests.** `each_counts_once_and_in_order_wherever_the_move_falls_among_them`
