# After Mosquitto restarted, messages that matched two filters were dropped

**Found by** an outside test of brokers.

**How it showed.** Ten messages on `dock/door` waited for a depot that had `dock/#` and `+/door`. All were acknowledged, and none counted or was listed.

**Cause.** The depot dropped a message whenever a higher filter matched its topic, trusting that a copy would come by that. A Mosquitto that has restarted queues only one copy for an absent client.

**Fix.** A message is a copy only if [its original has come](../mqtt-copies.md).

**Cost.** A hash of each message that comes by a filter which overlaps another. Those of the last 15 to 30 s are saved with the times of unacknowledged messages: at most 4,096, of about 17 bytes each.

**Tests.** `each_counts_once_after_a_restart_of_the_broker` and `a_message_is_read_once_whichever_of_its_copies_come_and_in_any_order`.
