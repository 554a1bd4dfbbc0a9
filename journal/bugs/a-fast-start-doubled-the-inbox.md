# After a start with a fast clock, a moved sensor's earlier messages counted twice

**Found by** an outside check of clients' records, with wrong clocks.

**How it showed.** Two depots shared a broker. One was cut off and started 50 s fast. Ten messages counted at the other, the sensor was then moved, and they counted again.

**Cause.** [That of the slow start](a-slow-start-dropped-the-inbox.md). They seemed to be from after the move, so the old depot was not asked.

**Fix.** The same.

**Cost.** The same.

**Tests.** `those_from_before_it_was_moved_count_only_at_its_old_depot`
