# Closing a depot in one change lost its last readings

**Found by** an outside test of fleet changes, with no fault.

**How it showed.** One `fleet apply` moved a healthy depot's sensors and retired it. Their readings since its last report never counted. They stayed pending at the retired depot with no alarm, or, if its last report came first, were not shown at all.
A restore did the same to a depot that had been closed in two steps, for all its readings since the backup.

**Cause.** The retirement closed the moved sensors' stays, with no place in the log. So the depot made all readings after its next cursor pending, and was let go before it could pass them on.

**Fix.** [The depot reports until it has nothing left](../handing-over.md), and a stay ends only at a release, which has a place in the log.

**Cost.** A linked depot is a source for a few seconds longer. One that has only just died is waited for, for up to 15 s.

**Tests.** `a_linked_depots_last_readings_count_there_whenever_it_is_closed`, `a_restore_leaves_a_closed_depots_readings_where_they_counted` and `once_a_hub_has_answered_for_it_the_rest_is_passed_on_and_none_counts_twice`.
The simulator had missed it twice over: it made one change at a time, and demanded nothing of a retired depot's disk. It now demands the readings of each that is running.
