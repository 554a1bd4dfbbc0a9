# A long MQTT queue without times was dated so far ahead that it was rejected

**How it showed.** A tester stopped a depot while one sensor published 86,400 messages without times. All were acknowledged, and about 20,000 were rejected as over a minute ahead.

**Cause.** A sensor's readings are dated a millisecond apart, and the queue came at 10,000 a second.

**Fix.** Once the dates are 10 s ahead, the depot waits a millisecond for each further reading of that sensor before it logs and acknowledges them. The rest stay with the broker meanwhile.

**Test.** `a_long_queue_without_times_is_not_dated_so_far_ahead_that_it_is_rejected`.

**Cost.** Such a queue drains at 1,000 readings a second for each sensor, and other sensors' messages wait in it.
