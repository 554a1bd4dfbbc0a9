# After a restore undid a move, a sensor's history was asked of the wrong depot

**How it showed.** A tester moved a sensor, and restored the roots from before that. The sensor read at its first depot again, but its history had none of that until it was archived, and was not marked `incomplete`.

**Cause.** The root asked the depot whose sensor of that name was added last. The one that the second depot [gives back](restore-relabels.md) after a restore is retired, and yet the last to be added.

**Fix.** It asks the depot where the sensor works, if there is one.

**Test.** `a_sensors_history_is_asked_of_its_present_depot_after_a_restore_undoes_its_move`.
