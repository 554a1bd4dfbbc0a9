# A depot that was retired cleanly cast doubt on its former sensors for ever

**How it showed.** A tester moved a sensor, let its old depot archive everything, and retired that. Histories of much later periods were `incomplete`, and `record` said that the old depot's part was not archived.

**Cause.** A depot may not have heard that a sensor has left it, so it is in doubt until the sensor reads elsewhere. The reader looked for that reading only within its period. So the time before the first one there was always in doubt.

**Fix.** If an earlier depot has archived nothing of the period, the reader looks before it for a reading at the depot to which the sensor was last moved: a minute back, then an hour, then two days.
That the old depot is archived past the move would not do alone, since it may have died halfway through a backlog.

The doubt stays if there is no such reading. With neither a root nor a fleet, `record` still names the old depot, and so does a report of a period with no readings, since a restore may have put the sensor back there.

**Tests.** `a_depot_that_is_gone_casts_no_doubt_once_its_sensor_has_read_at_the_next` and `until_then_it_does`.

**Cost.** Up to three more searches of the archive, for such sensors only.

**Found by a tester of the fix.** It also cleared a depot that was cut off, and had never heard of the move. A gateway fell back to that for one warm reading, and the history was not `incomplete`.
The old depot must now be archived past the move too, which costs one more search for each such depot and move. The test is `so_does_one_that_is_not_archived_past_the_move`.

**Still open.** The same tester's report was 100% on record, before these fixes and after. The doubt ends at the sensor's first reading of the period at its new depot, though a gateway can fall back later.
By reading, a depot is also cleared if it was archived past the move and cut off before it heard of that. No fix has been tried. The test is
`known_issue_a_depot_that_never_heard_of_a_move_is_not_doubted_once_the_sensor_has_read_at_the_next`.
