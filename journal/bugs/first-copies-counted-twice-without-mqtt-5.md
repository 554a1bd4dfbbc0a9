# At a broker without MQTT 5, copies counted twice until the depot had noticed them

**Found by** a review of what the documents called limits.

**How it showed.** With `dock/#` and `+/door`, the first message on `dock/door` counted twice, and so did all that was queued by then. A test demanded that.

**Cause.** The depot asked for `#` in place of the two [only once it had seen copies](mqtt-filters.md), to spare the broker's queue.

**Fix.** It asks from the start, at a broker that has no subscription ids, if some mapping dates on arrival. What it remembered of having seen copies is gone.

**Cost.** Such a broker queues all its traffic for the depot, even if it makes no copies. Any mapping whose topic begins with `+` overlaps `readings/#`, and so has that effect.

**What is left** was open, until [twins](../twins.md) replaced this paragraph ([a review](../runs/review-of-the-redesigns-of-0.6.md#limits) refused it as a limit), which now raises `rejecting`. One session cannot tell copies from pulses. A session for each filter could,
but needs more client names at a broker that has just refused a filter, and loses the order of a sensor's messages between them.

**Tests.** `filters_that_only_one_for_all_topics_can_join_are_joined_at_a_broker_without_mqtt_5` and `what_may_be_copies_without_ids_raise_an_alarm`.
