# A depot that was retired cleanly cast doubt on its former sensors for ever

**How it showed.** A tester moved a sensor, let its old depot archive everything, and retired that. Histories of much later periods were `incomplete`, and `record` said that the old depot's part was not archived.

**Cause.** A depot may not have heard that a sensor has left it, so it is in doubt until the sensor reads elsewhere. The reader looked for that reading only within its period. So the time before the first one there was always in doubt.

**Fix.** If an earlier depot has archived nothing of the period, the reader looks before it for a reading at the depot to which the sensor was last moved: a minute back, then an hour, then two days.
That the old depot is archived past the move would not do, since it may have died halfway through a backlog.

The doubt stays if there is no such reading. With neither a root nor a fleet, `record` still names the old depot, and so does a report of a period with no readings, since a restore may have put the sensor back there.

**Tests.** `a_depot_that_is_gone_casts_no_doubt_once_its_sensor_has_read_at_the_next` and `until_then_it_does`.

**Cost.** Up to three more searches of the archive, for such sensors only.
