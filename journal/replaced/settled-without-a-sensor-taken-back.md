# While a depot caught up after a restore, windows settled without its relabelled sensor

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** A tester relabelled a warm sensor after a backup, and restored. From the first step of its depot's catch-up, the windows of the new group were `settled` and covered to the present, without that sensor's readings.

**Cause.** A sensor that the roots take back is retired as of the backup's fleet, and a depot leaves a row once it reports under the fleet that retired its last sensor there. But such a sensor worked on until a log time.

**Fix.** A depot leaves a row, and a group counts as retired, only once the depot is also covered past that time.

**Test.** `no_window_settles_without_a_sensor_that_restored_roots_took_back_while_its_depot_catches_up`.

**Cost.** Those rows wait for that depot. No format has changed.
