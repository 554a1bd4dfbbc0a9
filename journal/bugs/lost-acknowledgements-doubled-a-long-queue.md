# Lost acknowledgements doubled a long queue

**Found by** an outside test of brokers.

**How it showed.** A proxy held back acknowledgements for 12 s and hung up. 150,000 messages counted 279,850 times.

**Cause.** A new message under an id settled the earlier one with that id, though neither had been acknowledged.

**Fix.** [At most a quarter of the ids are ever in doubt](../packet-ids-that-go-round.md).

**Cost.** A new connection for every 16,384 of such a queue.

**Tests.** `a_queue_in_which_the_ids_go_round_counts_once_through_drops_and_crashes`
