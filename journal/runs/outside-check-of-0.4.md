# The outside check of 0.4

Earlier outside checks were scripts that judged as they ran, and were then thrown away. [This one](../../docs/outside-check.md) is kept. It was written by a model that had written none of the product, from the documents.
It judges only a stored record, so a failure can be judged again, and CI can show on doctored records that each of its 34 promises can fail.

## First runs

Fourteen runs had faults for 60 to 200 s each, on builds of 8c4d8cd7 and 5365d4bb, at a load of 100 to 200. No reading counted twice. The minute-long runs showed only a known issue. The runs of 200 s showed the rest.

| Found | Outcome |
|---|---|
| After two restores and a lost disk, 524 readings were archived under fleet 2, where their receipts had 8 to 10 | Fixed. The new disk had logged what its roots share with the backup's. That record was then copied onto the log that it took back, and lowered every version there. `a_reading_that_a_new_disk_takes_before_its_sequel_changes_no_earlier_readings_fleet` shows it |
| An old image's or a clone's readings counted under a newer fleet than their receipts named, in 8 runs | [Fixed later](../bugs/old-image-and-newer-labels.md) |
| After a restore, with hubs failing every few seconds, depots were stale for minutes. In 3 runs one was so for up to 21 snapshots while its hub was not `throttled` | Open, and not traced. Three hubs have the least limit, and the faults cost many handshakes |
| `reset_at` shows only the last of several losses between two reports | Now documented. `record` names each |
| A note was dropped. It was made at a depot that had not heard that the sensor had moved | Now documented as a limit |

## The checker's own errors

These were corrected after runs had failed, and nobody else has checked the corrections.

| It had demanded | It now demands |
|---|---|
| That no good reading is rejected | The same, unless an old copy of the disk had first been sent, and taken, the other value |
| That the archive is the truth for every snapshot | The same, unless a restore took that coverage back and a clone or a move had the time logged otherwise. That left out at most 9 snapshots of about 300 in a run |
| A `reset_at` before each lost reading | A `reset_at`, and that `record` names the stretch of each |
| That a sliding query's `since` is its `from` | That, or `over` before the request was taken. It had been retried for seconds |
| Every note | All but the note above |
| A clone's readings, though it had switched the clone off before its last turn, when patience ran out | The same readings. It now waits until the other faults have stopped. That run lacked readings of 106 receipts, all the clone's |

## The last runs

These were of a release build of e8bc40b1, on new seeds, with 200 s of faults each. All eight shared four cores. None was run again, and the checker was not changed afterwards.

| Seed | Faults | Broken |
|---|---|---|
| 101 | All | Nothing |
| 102 | All | `labels`, in 45 receipts |
| 103 | All | `labels` in 5, and `progress` in 20 snapshots |
| 104 | No clones | `progress` in 17 |
| 105 | No clones | `labels` in 4 |
| 106 | No restores | `labels` in 4 |
| 107 | No restores, images or clones | Nothing |
| 108 | The same, and no lost disks | Nothing |

They had 608 faults, of which 21 were restores. There were 13,121 receipts, 66,583 readings that counted, 299,390 rows compared with SQLite, and 608 excursions.

- **No reading counted twice, and no row was outside its bound.** Of 2,284 snapshots, 17 could not be judged, since a restore had undone them.
- 197 acknowledged readings never counted. Each was on a disk that was wiped or put back before it was seen to count, and `record` names the stretch of each.
- Each breach of `labels` is the known issue: an old disk's reading, under a newer fleet than its receipt had. None had an older fleet, which was the bug that is fixed.
- Each breach of `progress` is the busiest depot after a restore. It is now [a known issue](../../docs/known-issues/stuck-or-late/a-depot-is-slow-to-catch-up-with-restored-roots-while-hubs-keep-failing.md).

The eleven scripts of the bugs that were open in release 0.3.0 all pass on the same build, the ten minutes of overload among them.

## After the last fix

Two more runs, with all faults, were of a development build of 5185daf1. Seed 7201 broke nothing. Seed 7202 broke `labels` in 3 receipts and `progress` in one snapshot, which look like the same two known issues.
