# A sensor's messages were rejected if they mixed QoS, or came with and without times

**How it showed.** A tester suspected it from the code, and the tests bear that out. Readings became dead letters as not newer than their sensor's last.

**The causes.** A message at QoS 1 without a time is dated before its time is saved, and one at QoS 0 was dated after that. So in one batch, the earlier of the two got the later time. And a reading without a time was dated after its
sensor's last in the log, but not after one in the same batch that came with a time from a slightly fast clock.

**The fix.** A batch is dated once, and a reading is dated after any before it that can be logged.

**Tests.** `one_sensors_messages_without_times_keep_their_order_whatever_their_qos` and `a_reading_without_a_time_is_dated_after_one_just_before_it_whose_clock_is_a_little_fast`.

**What is meant.** A reading that really arrives after a later one is rejected, with a dead letter and an alarm. That happens to those with times that were queued behind one without, and where a broker lets QoS 0 overtake its queue.
