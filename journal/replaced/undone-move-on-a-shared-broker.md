# A reading on a shared broker counted twice if a restore undid its sensor's move

> **Replaced.** Last present in release 0.3.0. A move now [fixes one time](../moved-sensors.md), and depots ask each other what has counted.

**How it showed.** A review of [the fix for mapped readings after a restore](restore-dropped-mapped-readings.md) found it. The depot that the sensor had moved to kept its readings in the spool, and logged them when the
fleet was applied again. The depot that the restore had given it back to heard the same broker, and had logged them already.

**Cause.** Only one of the two waited. Neither is told what the other has logged.

**Fix.** Both wait. A depot that is given a sensor by a fleet older than its own holds that sensor's MQTT readings until a fleet is applied, which has it at one depot at most. That one logs what it holds. A layout names the
retired sensors that are working elsewhere, so the other gives up its readings, and does not log them if the sensor is moved there later. With no fleet for 30 days, the backup's stands.

**Tests.** `a_reading_on_a_shared_broker_counts_once_if_a_restore_undoes_its_sensors_move`, `so_it_does_if_the_sensor_is_left_where_the_backup_had_it_and_is_moved_later` and
`a_sensor_that_a_restore_gives_back_waits_until_a_fleet_is_applied_or_a_month_has_passed`.

**Cost.** A depot cannot tell a sensor that it had lost by a move from one that was retired. So where a restore undoes either, MQTT readings count only once a fleet has been applied, and `rejecting` asks for that. If that fleet
leaves a sensor at its old depot, what waited at the new one becomes dead letters, even if it has a broker of its own.
