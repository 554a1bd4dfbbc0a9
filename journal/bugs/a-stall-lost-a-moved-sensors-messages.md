# A stall lost a moved sensor's messages

**Found by** an outside test of brokers.

**How it showed.** The link to a broker stalled for 10 s, or the depot was paused for 7 s, while a sensor moved. Its queued messages without times were acknowledged, and counted nowhere.

**Cause.** A `*` passed over a sensor that had left, unless the connection was known to be down or new when the depot heard. A stall is neither.

**Fix.** [The parser has no clock](../no-timer-decides-a-fate.md), and hands on the values of every sensor that the depot has had.

**Cost.** None.

**Tests.** `no_queued_message_is_lost_whatever_becomes_of_its_sensor_or_its_depot_meanwhile`
