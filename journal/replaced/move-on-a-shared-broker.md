# On a shared broker, a moved sensor's readings counted again at its new depot

> **Replaced.** Last present in release 0.3.0. A move now [fixes one time](../moved-sensors.md), and depots ask each other what has counted.

**How it showed.** A tester moved a sensor to a depot that heard the same broker. That depot logged the retained message, which the old one had counted. If it had been off, it logged its whole queue, and the excursion in that was listed twice.

**Cause.** A sensor's times had to rise only within one depot.

**Fix.** The roots keep a bound on each sensor's last covered reading, for resets. When a sensor is moved or brought back, the newest of its bounds at other depots goes into its new depot's layout, as `read_elsewhere`. That depot
rejects an MQTT reading that is no newer. It does so aloud, since a bound can be loose and the old depot may never have had the reading. The time of the move would have been simpler, but would also shut out
what the old depot had missed while it was off. A sender that gets a receipt is treated as before.

**Test.** `what_has_counted_at_a_sensors_old_depot_does_not_count_again_from_the_queue_of_its_new_one`.

**Cost.** A new field in the layout and the catalog, of about 8 bytes for each moved sensor. Such a move raises `rejecting` once. A reading that only the new depot's broker has is rejected too, if it is no newer than the bound.

**What is left.** A sensor that keeps step with the fastest clock at its old depot has no bound but the time of the move, so what it had dated after that [may count at both](moved-sensor-shut-out-by-a-fast-clock.md#a-fast-gateways-readings-count-twice). What the old depot had yet to report when the move was applied, or logs before it hears of it, may count at both, as [queries.md](../../docs/queries.md#changing-a-fleet) says. So may a queued message
without a time, which counts at least once. A hub of release 0.2.0 does not pass the bound on.

The bound cost readings in two ways at first: [a sensor that came back](queue-of-a-sensor-that-came-back.md), and [another sensor's clock](moved-sensor-shut-out-by-a-fast-clock.md).
