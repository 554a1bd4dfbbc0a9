# Another sensor's fast clock cost a moved sensor its next readings

> **Replaced.** Last present in release 0.3.0. A move now [fixes one time](../moved-sensors.md), and depots ask each other what has counted.

**How it showed.** A tester moved a sensor from a busy depot, at which another sensor's clock was 45 s fast. Its new depot rejected 39 s of live MQTT readings.

**Cause.** [The bound on what had counted elsewhere](move-on-a-shared-broker.md) falls back on the newest reading of any sensor there, and could be up to a minute past the move.

**Fix.** Such a bound ends at the time of the move. One that comes from the sensor's own readings may still pass it.

**Test.** `another_sensors_fast_clock_does_not_cost_a_moved_sensor_its_next_readings`.

**Cost.** The roots cannot tell which sensor had the newest reading. If it is the moved one, what it dated after the move is not shut out.

**What is left.** Before the move the bound is still loose, even with true clocks. The tester carried a sensor from a depot of 400 to a site whose depot was off, and applied the move 15 s later. Of the 15 readings in that site's queue, 2 counted:
`known_issue_a_loose_bound_costs_a_moved_sensor_readings_from_just_before_its_move`. Exact times for every sensor do not fit the traffic limit. To use no bound but the sensor's own would let most sensors count twice on a shared broker, with no alarm.
The old depot could report the exact time once it hears of the move, and the new one keep the readings until then. That was not built.

## A fast gateway's readings count twice

A tester showed that the cost above is the usual case for a fast clock. A sensor that keeps step with its depot's newest reading has no bound of its own, and one gateway dates all of its sensors alike. With a gateway 30 s fast on a shared
broker, a retained reading counted again at the new depot: 6 of 5, with no alarm. `known_issue_a_reading_that_is_dated_after_its_sensors_move_counts_at_both_depots_of_a_shared_broker` shows it.

The roots see the same from a sensor that keeps step and from one whose bound there was no room to send. Both rules that they can follow have been run: without the cut at the move this reading is rejected, and so are the 39 s of live readings
above. The cut was kept, since this double count was there before any bound, and needs a shared broker and a message that is sent again. The loss without it was new, and needs neither.
To have the old depot report the exact time would mend both. That was not tried.
