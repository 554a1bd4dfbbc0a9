# Hubs vouch at every start, and only answers wait for them

**Status.** It stands. [A thaw now pages](paging-while-nothing-counts.md) in the waits that it left.

It replaces two rows of [vouching](vouching.md): whom a reboot asks, and whom a founding does.

## The problem

[A review](runs/review-of-the-redesigns-of-0.6.md#the-later-fixes) and [an outside test](runs/outside-test-of-vouching-and-notes.md) left three faults.

- An image that holds both the roots and their vault agrees with itself, so nobody was asked. That is what `up` makes by default. Roots with no vault asked nobody either.
- A founding believed the first hub, which may have lost its history too.
- Rebooted roots with no vault in reach and one hub of two counted nothing, so no excursion paged.

The first two asked too few, and the third stopped too much. There had been only one way to wait for several hubs, and it stopped everything.

## The decision

Waiting to answer is now apart from waiting to count. Counting on a state that proves to be old costs an epoch, which is declared. Answering from it is wrong.

| The roots begin with | Answers wait for | Counting waits for |
|---|---|---|
| A founding | Over half the hubs | Nothing |
| Unproven disks, and a vault that agrees or none | Half the hubs | Nothing |
| Unproven disks, and a vault that is away or behind | Over half the hubs, or the vault and half | The same, or one hub and 10 s |

No option was measured. Each was settled by a run that it gets wrong.

| Option | Outcome |
|---|---|
| After a reboot, ask each hub and wait for none | Every image would give old answers until a hub links |
| Wait for over half the hubs | With two hubs and one down, a plain power cut would stop all answers |
| Wait for every hub | It alone is a proof. But a large fleet always has a hub down. What is left is in [the limits](../docs/known-issues/limits.md) |
| Treat every reboot as a doubt of the disks | No new step. But a doubt leaves the log, so each power cut would wait for a whole state to be written, or enter a gap |
| Ask in the unshipped step that begins a reign | A replay of the vault would not know what had been asked, and would miss the epoch. So the unshipped step only withholds answers, and each leader ships the question until it has been put |
| Move `version` past the clock at a reboot, as a load does | A boot with a clock that is years ahead would put it where no later restore passes it |
| A mark from `up` or `deploy` that a network is new, used once | `up` starts every hub, and needs none. `deploy` leaves the mark in the plan's folder, which is just what is copied to new machines after a loss. So it would be there in the one run in which it lies |
| Count at the first hub that vouches, with no 10 s | One hub that had lost its disk would turn an image that the vault could mend into an epoch |

A network whose hubs are set up one by one now gives up those that are missing, once. Its 503 and its alarm name them.

A first try made roots wait that had only just been migrated, and a test of upgrades failed: those must answer with no hub. They now ask, and do not wait. So an image from between a migration and its first hub answers until one links.

Roots that count in doubt write nothing to the vault, which may have all that they lack. A failed leader's last commands there are then a dead end.

## Two schedules that the simulator had lost

Three seeds had stopped failing after changes to the simulator alone. Someone who had made neither change asked whether real machines have those schedules.

| Seeds | The schedule | On real machines |
|---|---|---|
| 7400173, 7400179 | A lost leader's write lands after one load and before the next | **Yes,** so it is back. The roots were right: that command had no reply, and the first heirs had counted nothing, changed nothing and given no answer. Had they gone on, their own state or a gap would have come first. The judges had never been shown the command. They now see it on the lost roots' state, whose digest must be the vault's. The version of roots that give none out is no longer a floor for later ones |
| 7300039 | A restored root rewrites its `history` before any leader has read the vault | **No.** `restore` only reads that file, and a root saves it after a read barrier, which fails until the vault is read. `a_restored_root_leaves_its_history_file_alone_until_it_has_read_the_vault` holds real processes to that. Without a vault the simulator still has the schedule |

The plan of 7400179 misstates nothing under 24 timings, and in 5 of the 8 that were read the query is put at the second load. Under 2 a depot is stale 30 s after the second loss, as it was under 3 before. That was not traced, and is kept as an open plan.

A third went the other way. Seed 8101025 took a backup of roots that had been founded anew while their vault was away. The vault's state then replaced theirs, so the backup's epoch was in no history, and its restore rightly barred changes.
Real roots give no backup before they have read the vault, which the same test of real processes now holds. So the simulator takes none either.

## An image goes on as a new group

An old image that hubs had vouched for kept its group in the vault. When the vault came back with the lost roots' later objects, the image wrote beside them and called that whole, though a load gave the lost roots' state. With more reigns there, it called the vault another's for good.

| Option | Outcome |
|---|---|
| A new group at each epoch | The vault may return before the hub that knows better. And a group cannot change under a leader's batches |
| Make the image an heir, as a restore is | It would take over any network's vault |
| **A new group at each reboot that the vault has not vouched for,** which may take over only its former groups' objects, and only once a hub has linked | Chosen. It covers an image from a gap, a doubt or a load too |

## A second reading

Someone who wrote none of this agreed with the limit. The roots and every hub in reach have the same bytes in both runs, so only a hub that is away can tell, and waiting for all of those would break promise 6 whenever one is dead.
It is the terms' one silent epoch, met by another way. They also agreed that a `version` which is never given out sets no floor for the judge, since promise 3 is about what a client can read.
