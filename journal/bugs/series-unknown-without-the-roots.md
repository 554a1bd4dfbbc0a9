# Another series takes a moved sensor while the roots are out of reach

It is [open](../../docs/known-issues/wrong/another-series-can-take-a-sensor-if-the-roots-are-out-of-reach.md), and that file says how it shows. Who found it was not recorded. It has been listed since aa342b6b.

**Cause.** Only the roots carry [which series a sensor is](../which-series-a-sensor-is.md) from one depot or disk to the next. A depot that they cannot tell gives the sensor to the first series that comes.

**Test.** `known_issue_another_series_can_take_a_sensor_whose_first_never_reached_the_roots`.
