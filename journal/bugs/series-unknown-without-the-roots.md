# Another series takes a moved sensor while the roots are out of reach

A depot now hears the series with the move, and no longer logs on without it. The rest is [a limit](../../docs/known-issues/limits.md#gateways-and-brokers). Who found it was not recorded.

**Cause.** Only the roots carry [which series a sensor is](../which-series-a-sensor-is.md) from one depot or disk to the next. A depot that they cannot tell gives the sensor to the first series that comes.

**Test.** `known_issue_another_series_can_take_a_sensor_whose_first_never_reached_the_roots`.
