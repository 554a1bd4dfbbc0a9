# A moved sensor's field was unused until its new depot had heard

**Found by** a review of the [fix for moves](moved-sensors-messages-dropped-by-both-depots.md), which covered only MQTT and webhooks.

**How it showed.** `modbus old=4,moved=12` got 204 at a cut-off depot, and `moved` never counted.

**Cause.** A line's unused fields were not kept. A bare reading would have got past the guard against two series.

**Fix.** Each is kept with a line of its series, which is read again under the fleet that has the sensor. One without a time takes that of its request's key, so a repeat is a duplicate.
Two of one sensor in one message used to get one time, and now get two.
The first fix still lost the field in 3 runs of 24, which send it just after the move. What is kept was compared with the time of that request with no allowance for the two clocks, and now has 250 ms.

**Cost.** A sync for each request that has an unused number, as Telegraf's often do. They share the 64 MiB of kept readings, and one request may keep 8 MiB.

**Tests.** `a_moved_sensors_field_counts_at_a_depot_that_had_not_heard_of_the_move`, and `what_a_depot_took_of_a_new_sensor_before_it_heard_counts_from_when_that_was_added` for each way of naming a field.
