# A new message under a reused id was dropped

**Found by** an audit of the limits, and shown by an outside test of brokers.

**How it showed.** A broker gave a second pulse the id of the first, and the connection failed. It was dropped in silence.

**Cause.** Every broker was taken to go round its ids, until it had been seen not to. After that the message was only a dead letter.

**Fix.** [It waits as a twin](../repeats-that-an-id-cannot-tell.md).

**Cost.** At such a broker each lost acknowledgement makes a twin.

**Tests.** `a_new_message_under_a_reused_id_waits_for_an_operator`
