# A quiet sensor left `latest` when a restore undid its relabel

**How it showed.** The check found it, with seed 293007. A sensor that was not reading was relabelled, and the roots were restored from before that. To those roots nothing had happened to it, and `silent` gave
its last time. But its rows lacked it until it next read.

**Cause.** A number that had ended was never taken up again, lest `previous` or a run leap the readings between. So the sensor got a successor, with no reading. `silent` alone looked back past that.

**Fix.** If the name has stayed at its depot and has not read since, there is nothing to leap, and the old number carries on. Otherwise the restore is a relabel like any other, and `silent` now says null, as it
does after those. That is so if the sensor was moved or retired meanwhile, or if the log may have been trimmed of what a query with `for` needs of it.

**Tests.** `a_quiet_sensor_stays_in_latest_if_a_restore_undoes_its_relabel`, `a_quiet_sensor_starts_afresh_in_both_latest_and_silent_if_a_restore_undoes_its_move`.

**Cost.** A byte for each sensor in a depot's note.
