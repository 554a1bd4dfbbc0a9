# Queued copies counted twice after a lost disk

**Found by** an outside test of brokers.

**How it showed.** Ten messages without times counted as twenty. Each matched two filters, and had waited while the depot's disk was replaced.

**Cause.** A subscription id was a key into a table in `mqtt-filters`. With that file gone, no id meant anything, and every copy was read.

**Fix.** [An id says by itself](../mqtt-copies.md) which filter it is and which others that overlaps. The table is gone. The ids in a file of release 0.4.0 are still recognised, for what is queued during an upgrade.

**Cost.** None. A disk that is lost between one message's two copies can still have it count twice, as it can any message without a time that was logged and not yet acknowledged. A hub must have copied the reading in that moment.

**A filter that goes while the disk is lost** is now dropped too, since [the config has the former mappings](../the-inbox-is-a-branch.md). A clean session would also end it, and lose what is published meanwhile.
The filters that match a topic can be listed and dropped blindly, but they number about 4 × 2ⁿ for n levels, and the first message has counted twice by then.
To take an unknown id for one that overlaps all would drop messages at a broker that leaves some ids out. Neither was built.

**Tests.** `each_counts_once_after_the_depots_disk_is_lost` and `copies_that_were_queued_under_the_ids_of_release_0_4_0_are_read_once`.
