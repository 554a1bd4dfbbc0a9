# A crashed broker's queue counted again

**Found by** an audit of the limits, and shown by an outside test of brokers.

**How it showed.** Mosquitto was killed between two saves, and ten messages without times counted twenty times.

**Cause.** It sends them again with no mark, and an unmarked message was always new.

**Fix.** A queued one is in doubt if its id has gone back and the log has its like. [It waits as a twin](../repeats-that-an-id-cannot-tell.md).

**Cost.** An operator must discard them.

**Tests.** `a_queue_that_a_crashed_broker_may_be_sending_again_waits_for_an_operator` and `a_steady_fridges_queues_make_no_twins`
