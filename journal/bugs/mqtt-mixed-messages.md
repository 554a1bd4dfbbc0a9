# A sensor's messages were rejected if they mixed QoS, or came with and without times

**How it showed.** A tester suspected it from the code, and the tests bear that out. Readings became dead letters as not newer than their sensor's last.

**The causes.** A message at QoS 1 without a time is dated before its time is saved, and one at QoS 0 was dated after that. So in one batch, the earlier of the two got the later time. And a reading without a time was dated after its
sensor's last in the log, but not after one in the same batch that came with a time from a slightly fast clock.

**The fix.** A batch is dated once, and a reading is dated after any before it that can be logged.

**Tests.** `one_sensors_messages_without_times_keep_their_order_whatever_their_qos` and `a_reading_without_a_time_is_dated_after_one_just_before_it_whose_clock_is_a_little_fast`.

## Overtaking

**How it showed.** Readings with times were still rejected if they were queued behind one without, which is dated on arrival, or if the broker let one at QoS 0 pass its queue. Both happen with Mosquitto.

**Fixed for messages that come together.** Where the depot sees the overtaking, that sensor's readings pass through the spool, which sorts them, and are logged before they are acknowledged.

**Tests.** `a_message_without_a_time_does_not_cost_those_in_a_short_queue_behind_it` and `messages_that_come_together_are_logged_in_order_before_they_are_acknowledged`.

**Cost.** Four to six more syncs for such a group. Its dead letters have no topic. One without a time is still dated on arrival, so it is logged after the older readings that were published after it.

**Tried for a longer queue, and undone.** A broker sends only about 20 messages ahead of their acknowledgements, so the depot cannot look through the queue without acknowledging. It presumed a queue while ten or more came together, and
held in the spool for up to 5 s whatever might have overtaken others. That [lost readings](../replaced/held-mqtt-readings-lost-in-a-move.md) and [made live sensors silent](held-mqtt-readings-made-sensors-silent.md), in plain use. The tests of what is open again are
`known_issue_a_message_without_a_time_costs_those_in_a_long_queue_behind_it` and `known_issue_a_message_at_qos_0_costs_those_in_a_long_queue_that_it_overtakes`.

**No fix is possible for the rest.** A message without a time that comes alone looks the same whether or not an older reading will follow, from a gateway that is late.
It must be logged within seconds, or its sensor is shown as silent, and "a reading no newer than its sensor's last is never logged". That is
`known_issue_a_reading_that_comes_late_is_rejected_once_one_without_a_time_has_been_logged`.
