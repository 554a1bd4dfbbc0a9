# A second reading of the judges that came with the rebase

Someone who had written none of it read the changes to tests and judges from 78d9b6e1 to 234993e3, and ran nothing. These were not approved. [All have since been cured](#what-came-of-it). Paths are under `crates/sim/src` unless they name a crate.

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

A filtered `pending accept` or `discard` ended with "0 pending", though others were, and `pending list` of a depot that was cut off blamed the traffic limit. Both are mended.

## What came of it

Someone who had written neither the judges nor that reading applied the cures, of which [two fall short](growth-second-reading.md#the-earlier-cures). The cap on `StaleAtChangeOfHands` is 20 s. The four ported tests reach their faults again.
Older backups are drawn with lost disks again (`SwapRootBackups`), which found no fault of the product's in 1,000 seeds. The month of shuffled back-fill may still make its own depot stale.

| The issue that had gone with no fix shown | What was true | Test |
|---|---|---|
| A mapping that is applied before any depot is back | It is refused | `applying_that_folder_before_any_depot_is_back_is_not_taken_for_no_change`, since 0.6 |
| Four about a backup of 0.2.0 | Their depots are held, and the guide's steps lose nothing. The guide lacked one step | `depots_that_a_backup_of_an_earlier_release_cannot_account_for_are_held_and_lose_nothing` |
| A retired sensor's queue | **It was still lost.** Now it counts | `a_reading_that_was_queued_before_its_sensor_was_retired_counts` |
| A percentile under an old image's labels | It comes out right | `a_percentile_that_came_after_a_relabel_has_what_an_old_image_logs_under_the_old_labels` |

The same reader went through the rewritten judges of rows and excursions, and the changes to tests from 234993e3 to 57f7cebb. The tests had lost nothing. The judges let these through, and now do not:

- Any value in a row that had been superseded.
- An excursion that starts at a reading which did not hold, ends at one which did not fail, or runs on through one that did.
- A range in `lost` that has a reading which counted.
- Any log time for a reading, whatever its receipt had said.
- Any version of the fleet in the archive, once the roots had been restored.
- Any late start of an excursion, if the log had a gap at its start.

These judges asked for more than the contract does, or had their facts wrong:

| Seed | What the judge had missed |
|---|---|
| 41045 | A reset can be at the very millisecond of a break |
| 2050 | A backup that holds a change which has since been lost is no earlier state |
| 102538 | A log inherits its facts across a break |
| 300084, 330284 | A restore is a reboot to the roots' time, and no step is owed for an outage |
| 340114 | Two small steps of a clock can fall between two ticks. It now looks before each |
| 310104 | An empty depot waits for a running clone's turn to end before it takes readings |
| 330192 | A restore does not undo a clone's takeover |
| 330274 | A depot with a `stale_after` takes that much longer to settle |
| 330825 | Its damage left a seal just before the first batch that it took, where a rebase writes none |
| 350418 | A hub can merge the report that ends a rule with those of the depot's next disk |
| 340500 | A depot that was added since a backup has a trail too |
