# A drop in a long queue lost equal messages

**Found by** an outside test of brokers.

**How it showed.** The connection dropped after 70,000 of 150,000 messages without times. About 1,850 never counted.

**Cause.** Mosquitto marked the rest as repeats, and no ping had been answered. So each matched an equal message 65,535 before it.

**Fix.** [At most a quarter of the ids are ever in doubt](../packet-ids-that-go-round.md).

**Cost.** A new connection for every 16,384 of such a queue.

**Tests.** `a_queue_in_which_the_ids_go_round_counts_once_through_drops_and_crashes`
