# A sensor's messages were rejected if they mixed QoS, or came with and without times

**How it showed.** A tester suspected it from the code, and the tests bear that out. Readings became dead letters as not newer than their sensor's last.

**The causes.** A message at QoS 1 without a time is dated before its time is saved, and one at QoS 0 was dated after that. So in one batch, the earlier of the two got the later time. And a reading without a time was dated after its
sensor's last in the log, but not after one in the same batch that came with a time from a slightly fast clock.

**The fix.** A batch is dated once, and a reading is dated after any before it that can be logged.

**Tests.** `one_sensors_messages_without_times_keep_their_order_whatever_their_qos` and `a_reading_without_a_time_is_dated_after_one_just_before_it_whose_clock_is_a_little_fast`.

## Overtaking

**How it showed.** Readings with times were still rejected if they were queued behind one without, which is dated on arrival, or if the broker let one at QoS 0 pass its queue. Both happen with Mosquitto.

**The fix** is in `mqtt/queue.rs`. A broker sends only about 20 messages ahead of their acknowledgements, so the depot cannot look through the queue without acknowledging. While ten or more come together it presumes a queue, and
puts the readings that may have overtaken others in the spool, with those of their sensors that follow. They are logged in order of time once a ping has been answered and no more have come. In a shorter queue it sees the overtaking itself.

**Tests.** `a_message_without_a_time_does_not_cost_those_that_were_queued_behind_it`, `nor_does_one_at_qos_0_that_the_broker_sends_ahead_of_its_queue` and `what_is_held_back_for_a_brokers_queue_stays_so_through_a_restart`.

**Cost.** In a burst, messages at QoS 0 or without times are logged up to a second late, and in a steady flood up to 5 s, at the price of four to six more syncs. Their dead letters have no topic. One without a time is still dated on
arrival, so it is logged after the older readings that were published after it.

**No fix is possible for the rest.** A message without a time that comes alone looks the same whether or not an older reading will follow: from a gateway that is late, from a broker that sends fewer than ten ahead, or
after over 5 s of a flood that has none of that sensor's. It must be logged within seconds, or its sensor is shown as silent, and "a reading no newer than its sensor's last is never logged". That is
`known_issue_a_reading_that_comes_late_is_rejected_once_one_without_a_time_has_been_logged`.
