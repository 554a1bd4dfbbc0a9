# A root with a full disk

**Status.** It stands.

**Problem.** In a run [on many machines](runs/many-machines.md), a root exited when its disk filled, because openraft
stops at any storage error. A lone root then showed nothing, not even why. It needed a person twice: to make room, and
to start it.

**Choice.** The root repeats the write until it fits. Meanwhile it stays out of the group, and answers 503 with the
reason.

**What decided it.** To Raft this is only a slow disk, which it already survives. In every case that we tried, all
depots were current again within 1.8 s of there being room.

| Option | Why not |
|---|---|
| Leave it to the supervisor | A restart needs a write too, so it loops, and `tiertrack up` restarts nothing |
| Stop consensus and start it again in the process | The machine would go back to its snapshot under readers, and the disk be judged again |
| Keep a file of spare room, and delete it | It only puts off the same moment |
| **Repeat the write until it fits** | Chosen |

A leader with a stalled disk can go on leading on its followers' disks until its queue fills. We did not want that
half-working state, so a member that is waiting neither calls nor answers the others. A lone root could still serve its
last answers as they grow staler. It answers 503 too, because that names the cause, and reaches Alertmanager as
`TiertrackRootUnsure`.

The database, redb, must be opened again after a failed write. Repeating a batch is safe, since it leaves the same log
whether or not the first try got through.

## What we saw

We used a debug build with one root and with three, 1 hub and its simulated sensors, and each root on a 24 MB tmpfs.

| Case | While full | From room until every depot is current |
|---|---|---|
| The leader's disk fills, for 20 s | 503; of three, the other two carry on | 0.5 to 1.0 s |
| It is stopped (0.5 s, status 0) and started while full | 503 | 0.9 to 1.8 s |
| Only the snapshot finds no room (its draft linked to `/dev/full`) | 503 | 1.0 to 1.8 s |
| One of three starts on a disk that is empty and full | 503 | 0.6 s |

No coverage moved back, and at the end every depot's `readings` equalled its log.

**What failed.** The last case first exited: redb left half a new file, which the next try took for a damaged log. A new
file is now removed after a failure. The tests in the repository limit the size of files instead, to need no privileges,
and **they pass without that fix**, since under such a limit the file stays empty. They do not reach the snapshot's case
either.

**One case is not covered.** A file system that reports a full disk only at `fsync` may drop those pages and still serve
them from its cache. We did not test one.
