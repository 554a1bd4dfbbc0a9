# The vault: keep the roots' log, and derive nothing again

**Status.** It stands.

It replaces [Restored roots wait](restores-wait.md) wherever there is a vault. [Epochs](epochs.md) are what is left without one.

## The problem

A restore threw the roots' log away, and worked it out again from hubs and depots. But pages, cuts and ids depend on when each report came, and only that log knows. Roots that page an excursion and die, and roots that die just before paging, leave every other node with the same bytes. So each fix added one more fact to the history, which reached 22 kinds of entry, and 18 known issues remained.

Restored roots also waited for every depot. In the long harsh run of 0.5.0 they answered for 290 s of 1,800. With one depot away, restarted roots answered in 0.8 s, and restored ones not in 60 s.

## The decision

No command is applied before an object store has it, unless the history first says so. A restore is then a restart.

| Option | Outcome |
|---|---|
| Stop while the vault is away | One store could stop every page |
| Ship after answering | The lost tail is shorter, and still needs all the old code |
| A root off site that does not vote | Commits do not wait for it |
| Cursors or the log at hubs | Cursors mend no page, cut or id. A state would come back as ingress, and a hub's key could read it |
| One numbered log, one write in flight, fenced by create-if-absent | The first design. A command waits for the write before it too, so 150 ms on average at 100 ms a write. A new leader must read and propose its predecessor's tail, a round trip for each object. A trimmed key can be created again, so a stale leader's write succeeds |
| Ship beside Raft, and gate only the applying | Saves the Raft commit, a few milliseconds, for a gate inside every follower |
| Gate only answers and pages, and let hubs hear at once | Would take the write out of a move. But hubs then archive and acknowledge what the vault lacks, which is shipping after answering |
| **A reign for each leader, and overlapping writes** | Chosen |

Raft already decides what the log is, so the vault need not. A leader commits one unshipped command that gives it a new reign, and names each object by the places that it leads from and to. A successor's first object names the place that Raft gave it, so whatever a deposed leader writes late is a dead end. Nothing is read at a failover. In the state machine's test at 100 ms a write, a command waits 100 to 121 ms, after an election too.

Safety then needs no conditional write at all. Objects are still created only if absent, and a store that ignores that is refused, because a slow write is sent again while the first try is under way, and rclone was seen to tear objects in such races.

## Smaller decisions

- **A write is believed by its MD5.** A proxy's 200 can pass for a write, and reading each back doubles the wait. Most stores give the MD5 as the ETag, which no proxy's page can. Any other reply is read back.
- **A state after 1,200 objects,** not every ten minutes. What matters is the time to replay, and a busy network makes ten objects a second.
- **Restored roots write nothing until over half the hubs have linked.** The first design stopped a leader that met another group's object, so a drill with the real URL would have stopped the real roots. Now a drill only reads. Roots that do find another group's objects go on, and are behind.
- **Two seconds for one write, and 0.7 s for eight in a row.** A depot has about 4 s to spare. But a move is up to four commits and is given up after 3 s, so a steady second is worse than one stall.
- **A damaged vault is waited for.** Going on from the part before the damage would overwrite a vault that was only half copied.

## What went wrong on the way

- **Trimming starved.** Each listing either wrote a state or trimmed, and under load a state was always due: 21 states after 200 s. They are independent now.
- **A gap could hide behind its own end.** A leader that shipped "whole" and died before applying it left a vault that passed for whole, while its successor went on without. Each leader that begins in a gap now enters it again.
- **Batches queued behind a slow Raft.** Each write was an entry, so at 300 ms a commit the window filled. All that have landed now go as one entry.
- **Dropping reports during the wait for hubs was wrong.** I took it for harmless, since each cohort was synced afterwards. But the sync that answers an adoption has only what changed, so a hub took its dropped report as applied, and archived readings that did not count: 3 seeds in 500. In another, word of a drained depot was applied in that wait, and a second loss took it back. Hubs' messages now wait in the state, in order.
- **Adding 2^24 to `version` at each load ran ahead of the clock,** so a third load within 16 s went back. It is the time in microseconds, unless the clock is behind.
- **A dead end in the vault parted from a root's file.** A batch that was written but never committed was replayed, and the roots then took no changes. A replay now stops where it would part from that file.

## What it gained

Of the 39 open plans that had a restore, 32 passed under all 24 timings as soon as they were given a vault, with no judge told of the restore. 15 that had misstated something are now in `fixed`, with a vault. Those that were only late stay open, since their causes were never traced. The 17 scripts that had shown bugs of restores from outside all pass on real processes.

## What it costs

The demo wrote 112 objects of 32,876 bytes in all in 30 s, to a folder. Its state was 55 KB. In the state machine's own test, a command waits 100 to 121 ms at 100 ms a write. Lag and recovery have not been measured on real processes.

These are in the simulator's virtual time, since the machine was busy: three roots, four hubs, 32 depots and 24 seeds (`cases/vault_costs.rs`). Each is a mean, and then the 99th percentile, which for a recovery is the worst. Coverage's age stands for lag.

| Vault | Coverage's age | A hub is killed | The leader is killed | Every root is lost |
|---|---|---|---|---|
| None | 1,152; 2,140 ms | 1,756; 2,180 ms | 1,451; 2,510 ms | An epoch |
| 2 ms a write, for a folder | 1,172; 2,165 ms | 1,759; 2,170 ms | 1,479; 2,530 ms | 1,439; 4,030 ms |
| 100 ms a write | 1,270; 2,267 ms | 1,870; 2,260 ms | 1,691; 2,770 ms | 2,716; 4,520 ms |

The last column leaves out the time to start, to read the vault and to compare states.

A calm rehearsal of Coldway, passed through the real shipper, wrote 10.3 objects and 10.8 kB a second, and its state was 1.0 MB.

In [the national run](where-the-time-goes.md), with MinIO, the vault was whole throughout. A state of 34 to 71 MB went about every 70 s. The longest wait for new coverage around 16 of them was 0.21 to 0.51 s, against 0.20 to 0.45 s elsewhere, so shipping made no pause. That was before a state [called for a comparison](vouching.md#states-that-are-saved).

**The guide's bound on writes was wrong.** It said 26 million a month at any size, from the 100 ms that routine reports share. The national run made 41 to 46 a second, or 110 million. What cannot wait goes 20 ms apart, and a large fleet nearly always has some.

**It was not moves alone.** We logged why each write was made in 30 calm seconds of 12 national hubs on one machine. Of 266, 137 were hurried: 91 for a hub's list of the depots that it hears, 26 for verdicts on alarms, 5 for standby links, and only 15 for moves.
At 100 hubs those would be about 35 a second. Nobody waits for the first three kinds, nor for the count of a link's acknowledgements, so they now go with the next write, at most 100 ms later. An alarm is raised that much later.

We did not cap hurried writes by a bucket. It would bound the bill, but be empty in just the recoveries that need it.
