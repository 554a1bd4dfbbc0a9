# One MQTT message without a time counted again and again

**How it showed.** On a nearly full disk, a message with one good value and one bad one counted 21 times.

**The cause.** Its reading was logged, but its dead letter could not be written. So it was not acknowledged, came again each second, and got a new time each time.

**The fix.** Once a message's readings are logged, nothing holds back its acknowledgement. Dead letters that cannot be written wait in memory, the latest 256 of them.

**Test.** `a_message_is_acknowledged_once_it_is_logged_though_its_dead_letter_cannot_be_written_yet`.

**Cost.** A dead letter that is waiting is lost if the depot stops. Its rejection is still counted, and shown by the `rejecting` alarm.

**Found in review.** A failure to empty the spool also ended the session between logging a message and acknowledging it. It is now tried again after 5 s, within the session.
The test is `a_spool_that_cannot_be_emptied_does_not_end_the_session_in_which_messages_were_logged`.

**A broker's repeats.** A depot that stopped between logging such a message and acknowledging it was sent it again, and gave it a new time. Now the times go on disk first, under the message's packet id and a
checksum of its bytes (`mqtt/redeliveries.rs`). A message that is marked as a repeat and matches gets the same times, so the log knows it for a duplicate. A ping follows the acknowledgement, and its answer ends the record.
The test is `a_message_without_a_time_counts_once_though_the_broker_sends_it_again`. It costs two syncs and a ping for each group of such messages.

A broker that uses an id again at once could still have a new message taken for a repeat: one with the same bytes, lost in flight before that ping was answered. Mosquitto goes round all 65,535 ids.
The depot receives the same bytes whether its acknowledgement was lost or the next message was, so it cannot tell. But it notices such a broker, and from then on keeps each presumed repeat as a dead letter, which raises
`rejecting`. The test is `a_repeat_is_a_twin_at_a_broker_that_reuses_its_ids`.

**Behind a large message,** a tester found, five repeats counted again. A message of over 128 KiB lost its mark as a repeat when it was cut short, and so passed for the first new one, which ends the records. It keeps the
mark now, and is no dead letter if its topic is ignored. The test is `a_repeat_is_known_behind_one_that_is_too_large`.

**After a connection that ended in its trial,** a tester found, a repeat counted again. The depot had taken another sensor's later messages, for the sake of one at QoS 0, and had left the repeat out. A new message among those ended
the records. Only messages that are taken in full order do that now. The test is `a_repeat_is_still_known_after_later_messages_have_been_taken_without_it`.

**No fix is possible for a sender's own repeats.** `t1 value=4`, posted twice, is byte for byte what a sensor sends when it reads 4 twice, and a counter of pulses sends nothing else. Any rule that drops
the repeat drops that reading too.
