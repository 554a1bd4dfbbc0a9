# A second reading of the judges that came with the rebase

Someone who had written none of it read the changes to tests and judges from 78d9b6e1 to 234993e3, and ran nothing. **These were not approved, and none has been mended yet.** Paths are under `crates/sim/src` unless they name a crate.

| Where | What it lets through | The cure |
|---|---|---|
| `excursions/disorder.rs` | Once a stay or rule is over and its last excursion is cut, every later true run | Excuse only a run that was not due by the cut, and count it as a gap |
| `holes.rs`, `was_let_go` | Any break of a depot that was ever retired | Decide at the release whether it may have a hole |
| `holes.rs` | A hole whenever any trouble names a holder, however slight | Follow reach for each depot and hub |
| `truth.rs` | Any width of `lost` once a depot has had a clone, and any range after a restore and a disk fault | Test the lines of the disk that reported it. Require that a hole was possible |
| `StaleAtChangeOfHands` | 30 s on any link, renewed at each turn, with every row unchecked | Only on slow or lossy links, with a cap, and only that depot's rows |
| `BreakAwaitsNeighbour` | Whatever wait the product names | Require that no hub has the neighbour's log |
| `progress.rs` | Every depot, while one hub is absent after a restore | Only those that have heard an undone version |
| `survivors.rs` | Any pending reading at a depot with a hole | Only those that are no newer than the hole |
| `check/src/witness.rs` | Any log time after one receipt with pending readings | Only those of such batches |

Four ported tests no longer reach their fault:

- Two in `cases/resets.rs`. In one nothing is owed to the archive any more, and in the other the backup has nothing left to bring back. Both should destroy the hub's copy too.
- `log/tests/log/full_disk.rs` frees the disk before it asserts.
- The dead sensor of `cases/storage.rs` has lost its full disk, and waits longer.

Restores from older backups are no longer drawn together with lost disks. A month of shuffled back-fill under the least traffic limit may make its own depot stale, which its test first forbade.

These known issues went with no fix shown: a mapping that is applied before any depot is back, four about restoring a backup of 0.2.0, a retired sensor's queue at its broker, a percentile under an old image's labels, and those that were only a seed.

## From outside

Another recorded real processes at 15325ffe, and checked them against SQLite. Late and shuffled readings, wiped, put-back and cloned depots, a wiped hub, moves, pending readings, relabels and a plain restore all held.
A restore together with a lost disk counted readings under later labels, and lost the runs of a deleted rule, which is [mended](../bugs/restore-and-lost-disk-relabelled.md). Back-fill after a relabel cut a report into many sections. A moved logger's upload made an excursion of two lone readings.
One run seemed to get two uncut excursions, after a hole's log turned up and after a move there and back. Each is [in a stay of its own](../runs-across-stays.md).

These have no test yet:

- A filtered `pending accept` or `discard` ends with "0 pending", though others are. `pending list` of a depot that is cut off blames the traffic limit.
