# Packet ids that go round

**Status.** It stands.

**Problem.** A repeat without a time is known by its packet id and bytes, among the messages since the last answered ping. Mosquitto 2.0.11 can send a whole queue with no window, and answers the ping behind it.
With 150,000 queued, each id was in doubt two or three times. After a drop about 1,850 were taken for repeats. With acknowledgements lost, 130,000 counted twice.

**Decision.** The depot takes at most 16,384 with no ping answered, and then connects anew. A message that 20,480 other ids have followed is therefore settled. [The ids](../crates/intake/src/broker/recent_ids.rs) are saved every 2,048, which in ordinary use is never.

| Option | Outcome |
|---|---|
| Only stop reading | The ping's answer is behind the queue, so it never comes |
| Go by the order of the ids, in quarters | It needs three numbers in place of a map. But a broker may skip ids or draw them at random, and the floor would then pass messages that are in doubt |
| Settle all before the first id of a new connection | It trusts the broker to send again in order, and after a crash needs the same list |
| Keep the ids only in memory | After a crash the repeats look new, and push the floor past their own first sendings. Twice the margin survives only one crash |

**Cost.** A queue of 150,000 takes ten connections, and a message at QoS 0 can be lost at each. It applies only where a mapping may date on arrival.
