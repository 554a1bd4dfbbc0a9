# Kept messages without times were dated out of order, or so far ahead that they were rejected

It was fixed by [the inbox](../the-inbox-is-a-branch.md). What follows was written before that.

**Found by** an outside test of clients, with a sensor that was added while its depot was cut off, and a broker's queue. After a restart or a request with a key, its newest reading was dated before older ones, and `latest` had an old value.
Of a queue of 90,000, the last 16,000 to 21,000 were rejected for `wrong_clock`.

**Cause.** One counter for all sensors ran a millisecond ahead for each message. A start forgot it, a repeat set it back, and nothing held the queue to its pace.

**Fix.** `strangers/dates.rs` has a counter for each sensor, which is read back from the files and which a repeat does not lower.

**Test.** `readings_without_times_keep_their_order_through_a_repeat_and_a_restart`.

**Tried and undone.** `keep_pace` slept for kept readings as it does for others. That saved the long queue, but [let one unused device hold back every topic](busy-unused-device-held-back-all-readings.md).
What is left to try is to pace them at admission, where only a sensor that has come pays.

**Nor did that cover this,** by the code. The counter moves once for a message, and only for names that the old mapping gives. So over 60,000 readings of one sensor that come in a few long lists, just before the depot hears of it, can still be dated too far ahead.
Moving it for each reading was written and taken out: a field that all of a request's lines share would then have made their other readings late by up to a minute.
