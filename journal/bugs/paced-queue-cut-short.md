# A queue that came slowly was cut short at a move

**Found by** an outside test of brokers.

**How it showed.** A broker handed over 61 readings at ten a second, and answered a ping at once. Most counted at the sensor's new depot, and their excursion was never listed.

**Cause.** The first ping that was answered with no message before it was taken for the end of the queue. That holds for Mosquitto, which sends more as soon as it is acknowledged. A queue that took over 20 s was cut short at any broker.

**Fix.** The broker must first have been quiet for 3 s. The 20 s now run from the last reading that is dated before the move, for ten minutes at most, since a sensor with a slow clock would otherwise hold the release for good.

To publish a marker and wait for it would be exact. But a depot may not be allowed to publish, and order between publishers is not promised.

**Cost.** At a broker that is never quiet for 3 s, a release comes 20 s after a move. Only readings from before the move wait for it, as pending at the new depot.

**Tests.** `a_queue_that_the_broker_hands_over_slowly_counts_at_the_old_depot` and `a_ping_that_is_answered_between_two_messages_of_a_slow_queue_does_not_end_it`.
