# Counted readings were in no archive after four disk faults

**Found by** `bench chaos --cellular --variant harsh --workload hard --hubs 3 --seconds 240 --seed 14 --tune limit=20`, on a busy machine. A depot had a hole and no break, and 518 of its readings were not archived.
**Its record was not kept, and five more runs did not show it,** three with priority and two without, at loads of 120 to 170. So the cause below is inferred from the plan, and was then shown in the simulator.

| Seconds | |
|---|---|
| 37 to 76 | The home, h01, is off. Half of its depots go through h03, whose disk is full from 71 |
| 94, 99 | h03 loses its disk, and h02's is damaged |
| 130 | The archive goes away, with the last minute or so unwritten |
| 138, 146, 164 | Three of h01's depots lose their disks. The one in question had been home for 31 s |

518 readings are about 33 s of such a depot. Whatever the other hubs had left, its own disk had them for those 31 s, so its home should have had them again.

**Cause.** A hub seeks what it lacks at other hubs before it asks the depot. Those refills go four at a time, and each ask waits up to 1.5 s for a slow disk. The depot was not asked until its turn had come and gone.
For 38 depots that came home together, in the simulator:

| The other hubs' disks | The last depot was asked after |
|---|---|
| Well, and empty | 2 to 3 s |
| Slow, up to a second a sync | 15 to 20 s |
| Hung | 15 to 18 s |

That is for one stretch each, and grows with the number of stretches and of depots. The archive's own ask, which waits only 5 s, comes once a minute, and not while the archive is away.

**Fix.** After 5 s of a refill, the depot is asked for what is not archived. Older log still waits for the other hubs.

| Option | Why not |
|---|---|
| Ask the depot first | Every return home would cost each cellular link its stretch again |
| Do not wait for a hub that has been slow | One pause of 1.5 s would send the whole queue to the depots, for two days of log each |
| More refills at once | Each holds megabytes, and the slow disk is the bottleneck |

**Wrong guesses.** We first played the plan's faults on five depots, 174 times, with quiet depots and slow and hung disks. No copy that had survived was missed, since five depots make no queue.
We also suspected that a flipped bit costs the rest of a journal. It costs one frame.

**What is left.** A depot's disk and both hubs' copies can still all go within seconds. The source then has `hole` and `unarchived`, and the readings go on counting. They are not `lost`, which is for what never counted.
With no archive, nothing is asked for early.

**Tests.** `a_depot_is_asked_for_what_is_not_archived_without_waiting_for_a_queue_of_refills`: without the fix, 16 of its 40 depots have such a hole. The other two in `cases/last_copies.rs` play the plan's faults.

## The checker

It took a depot's log at the close for all that had counted, unless there was a break. It now takes what a `hole` spans from the archive or the receipts, and demands a cause: faults of the hub that a batch came through and of a second,
ending under 30 s before the depot's disk was lost, with that batch not yet archived. Only such batches may be missing from the archive, and only if `unarchived` names them. **So the first run would still fail,** as it should.

All five runs also failed for d0015, whose [hole is the plan's](../runs/the-harsh-run-traced.md#the-hole-of-seed-14). It waited for the archive before it broke, and took readings meanwhile that then turned pending. Both are as documented, and the checker now knows of them.
A sixth run, under the new checker, failed only for lateness: d0034 was stale for 2 s after a clone's turn, and d0015 [was archived late](../../docs/known-issues/stuck-or-late/a-depot-is-archived-late-after-a-break.md).

## The missing alarm

The first run also lacked one alarm `clock`, which all five others raised. The plan has two: d0007 is 8 s slow, and h02 is 8 s fast from 60 s to 180 s. We do not know which it was.
By the code, h02's is the frail one. The leader compares a hub's clock with the time at which its word arrives, so 3 s of delay hide a lead of 8 s, and start the alarm's 15 s again. Two restarts of h02 and three changes of leader leave no calm stretch of over 27 s.
That was not reproduced, and it [stays listed](../../docs/known-issues/stuck-or-late/a-fast-hubs-clock-may-raise-no-alarm-while-its-word-is-delayed.md).
