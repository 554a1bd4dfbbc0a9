# A long queue lost a moved sensor's messages

**Found by** an outside test of brokers.

**How it showed.** A queue of 8,000 took 80 s on a slow link. The last ten, of a sensor that had moved, were acknowledged and counted nowhere.

**Cause.** The daemon took every queue to end a minute after the connection began.

**Fix.** [The parser has no clock](../no-timer-decides-a-fate.md), and hands on the values of every sensor that the depot has had.

**Cost.** None.

**Tests.** `no_queued_message_is_lost_whatever_becomes_of_its_sensor_or_its_depot_meanwhile`
