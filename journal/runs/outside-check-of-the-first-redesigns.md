# An outside check of the first redesigns

The first half of 0.4 was checked from outside, on real processes, by a model that wrote none of it. The programs were dev builds, on a busy machine of 32 cores.
Most runs were of 79d44334. That lacks d34a6f06, which changed where a rule starts and ends, so one recorded run and a few scripts were made on 133c124c as well.

No run counted a reading twice, gave a row outside its bound, or lost a reading that 0.3.0's promises cover. Two sentences of the guides claimed too much, and a third may.

## What was run

| Run | Commit | Size | Result |
|---|---|---|---|
| The black-box recorder, seeds 7101 to 7104: 3 roots, 4 hubs, 16 depots, about 30 kinds of fault each, every kind of restore | 79d44334 | 284,096 acknowledged readings, 1,317,372 rows against SQLite, 4,662 excursions | Held. One report was the judge's mistake |
| The same, seed 7105 | 133c124c | 86,325 readings, 464,203 rows, 1,425 excursions | Held under 0.4's contract. 17 reports expect what that has ended |
| Two recorded runs of shuffled batches, from gateways that forget a batch only by `log` and `through`. Hubs were killed, paused and wiped (14 disks), depots restarted and wiped (12 disks), and roots killed | 79d44334 | 6,160 receipts, 108,787 archived rows | Findings 1 and 2 |
| Scripts of the bugs that were open at 0.3.0 | 79d44334 | 9 of 11 | All pass |
| Scripts of older bugs: lost data, wrong answers, stuck networks, hostile credentials | 79d44334, but the last hostile ones on 133c124c | 27 of 27, 19 of 19, 18 of 19, 10 of 13 | All pass, one after it was given its new outcome |
| Three scripts about rules, again | 133c124c | | Two pass. One expects what the contract has ended |
| 0.3.0 killed under load, and every node started with the new program. Then a depot was killed six times under keyed requests | 79d44334 | 2,467 readings, 857 keys | Held. Answers were back in 3 s |

## What did not hold

1. **A lost disk's covered readings are not always archived, though no hub restarted.** It happens when the depot is reset through another hub than its last, and
   then returns to that. Two of twelve lost disks left out 610 and 360 readings, and a script of two hubs left out 4 of 19. `record` and `unarchived` name the loss, and 0.3.0 never
   promised these readings. From the code, the last hub waits a minute before it archives a log that has stopped, and drops that log if the depot comes back with a later
   `archived_to`. It also stops at the last confirmation that it heard, which may be before `reset_at`. 8b1d4a88 lists it as a known issue.
2. **"If the source shows another `log`, send the batch again" can fail.** After a lost disk, a gateway sent newer readings before it saw the new `log`. The ten that it then
   sent again were rejected as not newer, and never counted. The receipt says so. Until readings may be late across batches, a gateway must send those first.
3. **A rule's `since` is not always 1.5 s after the request.** In seed 7105 it was 2.5 s for two rules of eight, and 5.5 s for four. The reply came at `since` each time, so no
   client was told of a rule that had yet to start. All six were sent to a root whose own clock was wrong. Rules waited the same extra 1 s or 4 s at 79d44334.
   In a quiet network it was 1.5 s, even at a root that started an hour ahead. The cause was not established, and may be the way in which the recorder fakes clocks.

## What held of the new promises

- **`log` and `through`.** Each of the 110,200 readings that a gateway forgot by that rule had counted. No `log` was used across two starts.
- **`copied_to`** never passed `covered_to`, and never fell except at a restore. It equalled `covered_to` in all 23,327 sightings of a current depot in the two runs, and in all but 17 of 32,093 in seeds 7101 to 7103.
- **`record --logged`.** Every row had the depot, log time and fleet version of its receipt. None was printed twice, and none had failed to count. Every reading of an intact disk was there, and
  so was all that was covered of nine of the twelve lost ones. The other three are the two of finding 1, and one whose hub was wiped within a second of the reset being shown.
- **Batches in any order.** No good reading was rejected at a depot that kept its disk.
- **Notes.** All 37 were listed, in order, through the roots' failures. One from 0.3.0 came through the migration, as did the excursions' ids. Their `listed_at` became the time of the upgrade.
- **`Idempotency-Key`.** 857 keys gave 857 readings.

## Reports that were not breaches

| Report | Why not |
|---|---|
| Seed 7103: "a depot that lost no disk has a new `reset_at`" | It had lost two since the backup. The restored roots showed both resets 0.2 s apart, and the judge allows for a disk only if it was lost no more than 10 s before the previous reset was shown |
| Seed 7105: 17 excursions missing under new rules, at two depots whose logs were about 40 s ahead | The judge goes by log time. In true time, the last reading of each run was sent 2.6 to 38 s before the rule's `since` |
| `rule_change_at_fast_clock` at 133c124c: "one after `since` is covered and not listed" | The same: that run was over before the rule was put. Its other two checks pass |
| `clock_ahead_erases_windows` could not run | It expects restarted roots to take a step of 30 days within a minute. With `clock accept` after each start, all 245 readings stay in their windows |

The recorder and the two scripts still need their new outcomes.

## What was not reached

- The ten-minute overload. The moved sensor and the root that reboots with one down, which are known to fail. The three scripts that forge a depot, which speak an old wire version.
- No script was compared with 0.3.0, since none failed except as above.
- That the bytes behind `copied_to` are on a second hub. Nothing outside can read a hub's store, and no depot is yet restored from it. `restore_forgets_reset` shows that: it passes
  because `reset_at` is shown, with 19 of 41 readings counted.
- Power cuts, real reboots of roots under wrong clocks, full or damaged hub disks, S3, `uploads_every`, and migration from a backup or from 0.1.0 and 0.2.0.
- Any commit after 133c124c.

## The project's own tests, on a busy machine

One run of all 1,740 at 027f537e, at a load of about 30, had two failures.

- `a_rows_band_is_amber_where_it_was_not_current…` read one column of pixels in each tenth of a chart. At about half past the hour, each of those is a line of the grid. A scan of every column
  showed that. It now reads a column on either side.
- `a_root_whose_state_differs_under_valid_checksums_rebuilds_by_itself` waited in vain for the root to set its data aside. **This is not traced.** It passed in the next six runs. Our guess is that a
  later report overwrote the flipped interval before states were compared, so that they no longer differed.
