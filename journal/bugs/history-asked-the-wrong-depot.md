# After a restore undid a move, a sensor's history was asked of the wrong depot

**How it showed.** A tester moved a sensor, and restored the roots from before that. The sensor read at its first depot again, but its history had none of that until it was archived, and was not marked `incomplete`.

**Cause.** The root asked the depot whose sensor of that name was added last. The one that the second depot [gives back](../replaced/restore-relabels.md) after a restore is retired, and yet the last to be added.

**Fix.** It asks the depot where the sensor works, if there is one.

**Test.** `a_sensors_history_is_asked_of_its_present_depot_after_a_restore_undoes_its_move`.

**A tester then found** that such a history lacked the readings at the second depot, though they were archived, and was not `incomplete`. The hub asked the archive only for a sensor that was added after the fleet began.
The root now tells it to ask for any period that begins before the last restore, or before another depot gave the sensor back. That costs a field in the question and one in the roots' state, and such a history
is `incomplete` while the archive is down. The test is `a_history_has_a_stay_that_a_restore_has_undone`.
