# Readings that were lost behind the root's cursor were not listed

**Found by** the simulator, in seeds 804229 and 1347. In the first, damage took readings that only an old image had. In the second, a pending reading was in a hole.

**Cause.** `lost` lists only log times that have yet to be covered. These readings had not counted, but the times of their records were covered: by another disk, or as pending.

**Fix.** Each is listed at the first millisecond after the reset or break, where it would have been logged again. A gap is known by its mark to be the image's own. A cut has no mark, so it is listed in doubt.

To move `reset_at` back to the first pending reading was considered. One may be pending for weeks, and reports would then name all that time as missing.

**Test.** Those seeds' kept plans. The judge now knows that millisecond, and allows it only after such damage or such a hole. It used to excuse any destroyed reading once clones had taken turns, and no longer does. That showed seed 3007595, in which a clone had logged the same batches, and only the gap's mark tells the disks apart. It also showed seed 19: after a restore, a damaged disk took another's later log over the times that it had listed, and dropped that loss. It now lists the next millisecond there too.

**Cost.** The range stays listed if another disk later fills the hole, or if the cut held only what had counted.

**What is left.** The loss is dated after its readings (until [0.6](../small-causes.md)). `known_issue_a_loss_of_pending_readings_is_dated_after_they_were_logged` shows that for pending ones.
