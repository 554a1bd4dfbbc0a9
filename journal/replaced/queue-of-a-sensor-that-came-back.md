# A depot's queue was rejected if its sensor had been lent to another depot

> **Replaced.** Last present in release 0.3.0. A move now [fixes one time](../moved-sensors.md), and depots ask each other what has counted.

**How it showed.** Reading [the fix for shared brokers](move-on-a-shared-broker.md) suggested it, and a tester showed it. A depot was off, and its broker queued 200 readings. The sensor was moved, read three times, and was moved back.
Only those three counted.

**Cause.** That fix shut out everything up to the sensor's last reading elsewhere. The roots did not know its first.

**Fix.** `read_elsewhere` holds ranges. A depot names all the readings in the report that has a newcomer's first, as it does for a tally. If the root has that whole list, and knows that nothing of the sensor had counted there before, it keeps
the time, and the range starts at that. A sensor's times rise at one depot, so nothing older can have counted there. A reset or a lost range drops the time. The time of the move would not do: the other depot may have
taken older readings from its queue on a shared broker, or from a gateway that had kept them.

**Test.** `a_sensor_that_comes_back_to_a_depot_that_was_off_has_each_queued_reading_counted_once`.

**Cost.** One list of up to 500 readings for each sensor that is moved, from the hub's ration for tallies, and about 8 more bytes for each in the layout and the snapshot.

## What is left

The range has no start if that report had over 500 readings, or the hub's ration was spent, or that depot has been reset since. It starts at the first stay if the sensor has been there twice. Then the queue is rejected, aloud,
like [that of a sensor that has not come back](../bugs/queue-dropped-after-a-move.md).

A tester found an easier way. The root needs a list of all that a hub's report counts, and the depot gives one for a single report of its own. So the time is lost if the hub merges that with another that has a reading.
With the root restarted at each of six sensors' first readings, 26 of 126 readings counted. With the hub paused for 2.5 s, 86 did. All had counted before there was any bound.
`known_issue_a_lent_sensors_queue_is_shut_out_if_a_hub_merges_its_first_report_with_another` shows it.

Two fixes were thought through, and neither was built, so this is not shown to be beyond fixing.

- To name readings until the root confirms the first. That does not help if the hub merges it with an earlier report, and it spends the ration that tallies need after a lost disk.
- To carry first times in a field of their own, which a hub merges by taking the least. That should work. It changes both hops of the wire, and has to be right when a hub goes back or a depot is reset.

The bound was kept. Without it, a move on a shared broker can count a whole queue twice, with no fault and no alarm. This takes an outage, a loan and a return, and raises `rejecting`.
