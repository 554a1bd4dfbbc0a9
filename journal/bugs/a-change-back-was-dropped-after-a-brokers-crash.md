# A change back was dropped after a broker's crash

**Found by** an audit of the limits, and shown by an outside test of brokers.

**How it showed.** A door opened, shut and, after a crash of the broker, opened under one time. `latest` had it shut.

**Cause.** The broker gave the second opening the id of the first.

**Fix.** A live one is new, since replays are queued. A queued one is [a twin](../repeats-that-an-id-cannot-tell.md).

**Cost.** A replayed queue with changes in it leaves twins, where it left none.

**Tests.** `a_change_back_under_an_id_that_a_crashed_broker_gives_out_again_counts_or_waits`
