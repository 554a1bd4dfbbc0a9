# The last check of 0.5

All of this is of 030f773b, and was run by someone who did not write the code. [A few mends](last-fixes-of-0.5.md#reviews) and one fix came after it. Every run is listed. **The check did not pass.**
It found one wrong answer that no known issue named, and restored roots that were silent for most of the long run. [The seeds](seeds-of-0.5.md) are recorded apart.

## The outside check

These ran one after another, with `--seconds 120` and every kind of fault, in a debug build on a busy machine. In none was a reading lost, doubled or invented.

| Seed | Broken | Cause |
|---|---|---|
| 8101 | `count` 6, `silent` 30, `bound` 136, `ranking` 6, `listed` 3 | The new bug, below |
| 8102 | `count` 7, `silent` 25, `bound` 164, `ranking` 7 | The same |
| | `forward` 1 | `version` fell from 779 to 686 at a restore. [The guide](../../docs/control-room.md#backups) allows that, and the third promise does not, so it is [listed](../bugs/restore-moves-the-version-back.md) |
| 8103 | Nothing | |
| 8104 | `labels` 1 | Beside a clone, a receipt had fleet 3 and the record 5, with the same labels. That is [a known issue](../bugs/record-names-another-fleet-than-the-receipt.md) |

**A restore dates a clone's readings inside coverage that was published without them.** One copy of a depot is idle and is being covered, while the other takes readings. The roots are restored,
and the other gets its turn. Its readings should be logged again after the last `covered_to`, and without the restore they are. With it they keep their log times, so the log and the archive contradict the last answers
before the restore. In 8101 those had 2,292 readings up to a time to which the archive has 2,573. Probably an idle depot's coverage leaves no record at the hubs, but that was not traced.

A script of 30 s showed it in two runs of two, and in one of 0.4.0. It passed with the restore left out. In one of those two, `archived_to` also went back to null after the restore.

## The scripts of known bugs

Of 164, 163 pass, in one run. `root_reboot_with_one_down` shows [its known issue](../bugs/root-reboot-with-one-down.md), as it always has.
Their shared harness restores with `--let-coverage-go-back`, so it does not try the wait for depots.

## What the fixes cost

37940610 and 030f773b took turns on a machine that ran nothing else, by [the earlier method](cost-of-the-fixes.md#how-it-was-run), with seeds 601 to 603. No run had a violation. These are medians of three, some with their range.

| | `calm`, before | `calm`, after | `reparent`, before | `reparent`, after | `storm`, before | `storm`, after |
|---|---|---|---|---|---|---|
| Share, % | 0.585 | 0.669 | 0.618 | 0.704 | 0.641 | 0.726 |
| Steady share, % | 0.300 | 0.321 | 0.337 | 0.354 | 0.309 | 0.323 |
| Worst minute, % | 0.98 | 1.15 | 0.99 | 1.15 | 0.99 | 1.16 |
| Lag p99, ms | 2,568 | 2,581 | 2,585 | 2,580 | 2,565 | 2,579 |
| Recovery, ms |  |  | 1,059 (807 to 1,285) | 871 (842 to 1,039) | 1,354 (1,343 to 2,728) | 1,741 (1,387 to 2,007) |
| Steady uplink, B/s | 104 (104 to 105) | 146 (144 to 146) | 119 (118 to 119) | 162 (160 to 162) | 123 (112 to 124) | 164 (153 to 165) |
| Catch-up, bytes |  |  |  |  | 21,987 (17,768 to 25,495) | 18,939 (14,204 to 19,602) |
| Depot, MB | 27.2 | 29.0 | 27.0 | 29.4 | 30.1 | 32.2 |
| Hub, MB | 64 | 71 | 69 | 74 | 87 | 106 |
| Root, MB | 180 | 185 | 180 | 185 | 180 | 184 |

A depot's uplink costs 42 B/s more, as [signatures](../signed-copies.md) would. **So `calm` now misses 120 B/s even with the start left out.** Share rose by 14% of itself, or 4 to 7% when steady.
A hub takes 37 to 54% more processor time, and a whole turn 16% more. Three runs cannot tell the recovery times apart.

Both missed `calm`'s targets for share and uplink in every run. 030f773b also missed `storm`'s recovery with seed 601, at 2,007 ms.
37940610 missed `reparent`'s recovery with 601, `storm`'s with 602, and its catch-up with 602 and 603.

## The long harsh run

`bench chaos --cellular --variant harsh --workload hard --hubs 40 --seconds 1800 --seed 7101`, in a release build, on 24 cores, with its data in memory.

The first run was never judged. Builds and simulations shared its cores, and its `nice` had no effect, since Linux was scheduling by session. Packets were 16 s late, and after four minutes the lab gave up with "no root takes a change of the queries".

The second had first claim on its cores, and no packet was a second late. **The roots gave answers for at most 290 s of its 1,800.** After each restore they wait for every depot, and the lab does not end that wait.

| Restore at | Answers again at | Awaited last |
|---|---|---|
| 129 s, and 531 s | 940 s | Three depots whose logs had been damaged before the first |
| 1,021 s | 1,385 s | d0811 |
| 1,466 s | 1,966 s, when the faults had been over for 166 s | d0396 |

At one look, 39 hubs were throttled, and 31 depots were waiting for hubs or for the archive, which was away. Why the three took over 13 minutes was not traced.

**It failed, with 9,465 violations.** The lab counted 110,802,088 readings, and as many in the archive, so the 44 of the earlier run did not recur. Time was waived for 86%, recovery's p99 was 194 s, and the worst minute was 1.81%.

| Hidden staleness | Bounds | Excursions | Wrongly stale | Counts | Progress | Resets | Archive |
|---|---|---|---|---|---|---|---|
| 4,323 | 4,321 | 357 | 341 | 70 | 26 | 25 | 2 |

Only the first few of each kind were read, and none was traced.

- Those of staleness, counts and bounds that name a depot are nearly all of d0310 and d1393. Both were put back to an old copy in the first three minutes, and the checker's count for each stops there, while the roots' goes on.
  That is [how the earlier run looked](long-harsh-runs-of-0.4.md), where the checker lacked their logs. So it may still do so without refusing the record.
- d0168 lacks 88 readings. They begin 6 s before it was cut off, and its disk was wiped while it was cut off. Whether any other copy existed was not looked into.
- The excursions are of d1050 and d0025, and the resets of d1208. d1118 was archived 126 s behind.
- No closing list of excursions came, and one root never came back. The close took far longer than the 95 s that a run allows.

So this run does not show that the answers were right.

## A fresh clone

`cargo run --release -- demo` built and started. Its page was live in a browser, with 113 of 113 depots reporting, and `demo reparent` made no depot stale.
That took two starts, since the first screenshot was taken before the page had connected.

## What earlier releases stored

These tests are under `crates/tiertrack/tests/system/releases`, and use files that each release wrote. The full CI passed all 2,594 tests that it ran, and none of these is among the 17 that it skips.

| Release | Tests |
|---|---|
| 0.1.0 to 0.3.0: backups and depots' folders | `every_earlier_backup_is_restored_and_its_depots_carry_on` |
| 0.2.0 and 0.3.0: whole networks | Those of `network.rs`, `killed.rs`, `old_backup.rs`, `harm.rs` and `last_reports.rs` |
| 0.4.0: a network, hubs' stores and an early backup | The three of `from_hubs.rs` |
| The archive's formats | `crates/archive/tests/archive/format.rs` |

"Whole" has exceptions: the roots' folders of 0.1.0 are not carried over, and several known issues are about upgrades. The tests that need an earlier release's program, `under_load` and `same_afterwards`, are skipped by CI and were not run here.

## The changelog's upgrade steps

The guides' changes since 37940610 were read against the table. It lacked eight steps, which it now has. Its heading stays "Unreleased".
