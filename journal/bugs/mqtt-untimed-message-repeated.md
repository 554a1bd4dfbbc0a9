# One MQTT message without a time counted again and again

**How it showed.** On a nearly full disk, a message with one good value and one bad one counted 21 times.

**The cause.** Its reading was logged, but its dead letter could not be written. So it was not acknowledged, came again each second, and got a new time each time.

**The fix.** Once a message's readings are logged, nothing holds back its acknowledgement. Dead letters that cannot be written wait in memory, the latest 256 of them.

**Test.** `a_message_is_acknowledged_once_it_is_logged_though_its_dead_letter_cannot_be_written_yet`.

**Cost.** A dead letter that is waiting is lost if the depot stops. Its rejection is still counted, and shown by the `rejecting` alarm.

**Found in review.** A failure to empty the spool also ended the session between logging a message and acknowledging it. It is now tried again after 5 s, within the session.
The test is `a_spool_that_cannot_be_emptied_does_not_end_the_session_in_which_messages_were_logged`.
