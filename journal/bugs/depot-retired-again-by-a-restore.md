# A depot that a restore had retired again cast doubt on its former sensors for ever

**How it showed.** A tester retired a depot, made a backup, brought the depot back, moved a sensor there and restored the backup. The sensor's reports of all later periods were 0% on record.
It came with [an earlier fix](../replaced/retired-depot-doubted-for-ever.md), and was never released.

**Cause.** A depot that a sensor has left is in doubt until it is archived past that, or is retired. Restored roots name their depots, and the hub stores a retirement for every other. They named the retired ones too,
so this one had only its first retirement, from before the sensor came. A depot that was new since the backup was not affected.

**Fix.** They name only the depots that are in their fleet.

**Test.** `a_depot_that_a_restore_has_retired_again_casts_no_doubt_on_later_periods`.

**Cost.** At each restore, one more empty object and its receipt for each retired depot that a moved sensor has been at.
