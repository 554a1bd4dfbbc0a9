# A retired depot abandoned its broker's queue

**Found by** an outside test of brokers.

**How it showed.** A depot was retired with 40,000 timed readings queued, or while it could not reach its broker. They never counted, and it showed nothing pending.

**Cause.** A retired depot refused every message, and never connected again.

**Fix.** It drops its tokens at once, but takes messages until it has caught up past the time at which it heard. It tells the hub that let it go of each batch, so the roots take it back.

**Cost.** A depot that is retired already takes its queue once, after the upgrade.

**Tests.** `a_retired_depot_takes_its_queue_and_then_leaves_its_broker_until_it_is_brought_back` and `no_queued_message_is_lost_whatever_becomes_of_its_sensor_or_its_depot_meanwhile`
