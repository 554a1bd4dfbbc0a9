# A depot's report left out a new logger, and misplaced a moved one

**Found by** an outside test of the archive's commands.

**How it showed.** A logger was added, and uploaded the day before. `report --depot` for that day had no section for it. The time before a moved sensor came was a gap, and `--label depot=D` went by a sensor's last depot.

**Cause.** Sensors were chosen by who was in the fleet during the period, and by markers that are written only when objects are merged. The report divided a record by labels alone, so it had no notion of being elsewhere.

**Fix.** Any sensor that was ever at the depot, or has readings there, is looked at. Its eras at other depots are neither gaps nor on record. `--label depot=D` is `--depot D`.

**Cost.** A moved sensor's readings are decoded twice.

**Test.** `a_depots_report_has_what_a_new_logger_uploaded_of_the_time_before`, and `a_depots_report_has_a_moved_sensor_for_just_the_time_that_it_was_there`.
