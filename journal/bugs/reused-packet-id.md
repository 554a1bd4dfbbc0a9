# A new message under a reused packet id was taken for a repeat

**Found by** a review of what the documents called limits.

**How it showed.** At a broker that uses an id again at once, a message without a time was dropped if it equalled the last under that id and came marked as a repeat.

**Cause.** It was wider than the documents said. An id's record was replaced only when the new message was logged. So one that had arrived as new, and was still held when the connection ended, got the old one's times.
And a restart forgot that the broker reuses ids, so the drop was silent again.

**Fix.** Records follow messages as they arrive. That the broker reuses ids is saved.

**Cost.** A checksum of each message at QoS 1.

**What is left** is [a limit](../../docs/known-issues/limits.md#gateways-and-brokers), with no fix. Take a run in which the acknowledgement is lost, and one in which it arrives
and all that the broker then sends is lost. The depot receives the same bytes in both. A marker in the session, such as a subscription sent after the acknowledgement, only moves the doubt to between those two packets.

**Test.** `a_new_message_under_the_last_ones_id_is_no_repeat_of_that_though_the_connection_ends_before_it_is_taken`.
