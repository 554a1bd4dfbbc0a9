# Lines without a timestamp in one request shared a time

**How it showed.** Three pulses in one request were answered 204, and one counted. A door that opened and closed stayed open.

**The cause.** All such lines got the time of the request, so a sensor's second line was a duplicate, or out of order.

**The fix.** They are dated as mapped messages are, as they are logged, and each at least a millisecond after its sensor's last.

**Test.** `lines_of_one_sensor_without_timestamps_are_each_given_a_time_of_their_own`.

**Cost.** None.
