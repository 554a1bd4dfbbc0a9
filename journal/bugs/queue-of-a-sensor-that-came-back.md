# A depot's queue was rejected if its sensor had been lent to another depot

**How it showed.** Reading [the fix for shared brokers](move-on-a-shared-broker.md) suggested it, and a tester showed it. A depot was off, and its broker queued 200 readings. The sensor was moved, read three times, and was moved back.
Only those three counted.

**Cause.** That fix shut out everything up to the sensor's last reading elsewhere. The roots did not know its first.

**Fix.** `read_elsewhere` holds ranges. A depot names all the readings in the report that has a newcomer's first, as it does for a tally. If the root has that whole list, and knows that nothing of the sensor had counted there before, it keeps
the time, and the range starts at that. A sensor's times rise at one depot, so nothing older can have counted there. A reset or a lost range drops the time. The time of the move would not do: the other depot may have
taken older readings from its queue on a shared broker, or from a gateway that had kept them.

**Test.** `a_sensor_that_comes_back_to_a_depot_that_was_off_has_each_queued_reading_counted_once`.

**Cost.** One list of up to 500 readings for each sensor that is moved, from the hub's ration for tallies, and about 8 more bytes for each in the layout and the snapshot.

**What is left.** The range has no start if that report had over 500 readings, or a hub left its list out, or that depot has been reset since. It starts at the first stay if the sensor has been there twice. Then the queue is rejected, aloud,
like [that of a sensor that has not come back](queue-dropped-after-a-move.md).
