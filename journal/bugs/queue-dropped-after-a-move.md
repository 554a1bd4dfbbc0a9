# A depot's queue was dropped in silence if its sensor had been moved or retired

**How it showed.** A tester stopped a depot, published 200 readings to its broker, moved their sensor and started the depot. It acknowledged them all. None counted, and there was no dead letter and no alarm.
A line of line protocol with a retired sensor beside a working one got 204.

**Cause.** A `*` took every name that was not working for an unused field, such as `battery`.

**Fix.** Such readings are rejected. That cannot go on for ever, since a shared broker keeps sending a moved sensor's readings, and a device keeps sending a field that has been retired. So the file `mqtt-fleet` has the time
at which the depot heard that each sensor had left, and only readings up to then are rejected. A queued reading may have no time, so that time is not fixed until the depot has had its broker for a minute.
Line protocol rejects a retired name always, and a webhook does if the message has no other reading.

**Test.** `a_retired_sensors_reading_is_rejected_in_a_line_with_others_and_in_a_webhook`.

**Cost.** On a shared broker, `rejecting` can be raised once for readings that count at the new depot. So it can in the first minute after an upgrade, or with a new disk, for sensors that left long ago.
Telegraf must be told to leave out a field that is retired.

## Making them count

They count now. A moved sensor's are passed on to its new depot: `a_queue_that_a_depot_gets_only_after_it_has_reported_the_move_is_passed_on`.
A retired sensor's are logged under it, if they are from before its retirement: `a_reading_that_was_queued_before_its_sensor_was_retired_counts`. It has no other depot, so nothing can count twice.

The rest is what failed before moves were handed over through the roots. We built the likelier of two ways, and did not keep it. A depot that starts leaves its hubs alone until its broker has been quiet for half a second, or for 15 s at most, and so takes its queue under the fleet that it has.
In each trial 30 readings were published while it was off, the sensor was moved, and 20 more were published.

| Trial | Counted of 50 | Current after |
|---|---|---|
| Its own broker | 50 | 5.8 s, where it had been 0.4 s |
| The same, and it is killed as it waits | 50 | 10 s |
| Its broker does not answer until it has given up | 20 | 15.2 s |
| A shared broker | 70 | 5.9 s |
| The same, if it is told when the move was and takes only what is older | 50 | 6.7 s |
| The same, and the new depot was off too | 80, where it had been 50 | 5.8 s |

So it trades a loss that raises an alarm for a double count that raises none, and makes every start slower, since a depot without a hub must [hold its session on trial](../../crates/tiertrack/src/daemon/depot/mqtt/takeovers.rs).
The time of the move does not save it: both depots have the older readings in their queues, and neither knows whether the other hears its broker. The roots would have to give those readings to one of them, whichever returned first.

The other way is to log them under the retired sensor. That has the same double count. Besides, a batch is logged under the fleet that is in force, and rows, `latest` and excursions rest on a retired sensor logging nothing more.

A reading without a time that is over a minute deep in the queue is still only listed as unused.
