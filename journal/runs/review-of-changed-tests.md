# A review of the changed tests and judges

A changed fault test or judge must be as strict as before. Someone who wrote none of the changes read each one to an existing test, judge, excuse, limit, timing, workload or seed, from d8a780e to 2be966d.
New tests were read only in passing. The verdicts are from reading, unless they say that something was run.

## What had become looser

| Change | Verdict |
|---|---|
| 62b2f08: an old copy need not list repeats that a tally can have named | **Accepted.** It waives only a reading with the sensor, time and value of one that already counts, so it can hide no loss, and counts and rows are judged as before. Its 5 s and 20,000 are the depot's own figures. It is wide: it asks whether there can have been a tally, since nothing outside shows whether there was. So a depot that wrongly kept quiet about a true repeat would pass |
| 5418da6: a test of wrong clocks waits 70 s first | The fix had made its premise false, and the wait brings that back. But the old timing was no longer run. **Restored** as `a_wrong_time_is_not_passed_on_if_a_hubs_clock_fits_the_recorded_time`, which passes |
| 4198a47: the quick search must now find what only the thorough one did | Stricter for the quick search, but no case was left in which only the thorough one succeeds. **Restored** as `a_full_disk_can_trim_history_that_the_quick_search_passes_over` |
| 2610ca1, b363342: six tests of pinned seeds were removed | Four of the seeds pass, and are **pinned again** as an ordinary test. 99302125 and 99302658 still fail, and each has a scripted known issue that fails with the same complaint. The other seeds of that table were run too, and pass or fail as the journal says |
| 18bfd83: the test of a hub that saves up to dial | It demands a current depot after 15 s, where the promise allows 30, so it shows no broken promise. The two seeds that do are **now pinned**, in `known_issue_a_hubs_wait_to_dial_keeps_a_depot_stale_for_too_long` |
| 596da42: two passing tests of MQTT queues became known issues, and one of the hold went | An honest undoing of [a fix that lost readings](../replaced/held-mqtt-readings-lost-in-a-move.md). The short queue and the order of 200 messages are judged as strictly or more so |
| f237977: a depot that a sensor has left is doubted for longer | The expected doubts grew with the fix, and one demand for no doubt went. That errs towards a warning. The known issues that became ordinary tests now store what restored roots store, and system tests show that they do |
| 893d628: a backup of 0.2.0 is matched whatever its texts | The old test pinned the mechanism. The new one demands the outcome: no reading counts under another text. What is left is a known issue |
| dcc20a2: a known issue of a cut that ends early left the simulation | The fix is in the real log's files, which the simulation lacks. It is tested there, as is what is left |
| 34bb2f5: a retired depot is back after 15 s, and no longer after 1 s | The first timing was dropped. **Both are now run** |
| 163f4d6: after a restore, the simulation waits for what a depot owes the archive | **Accepted.** It takes a reading that was excused before the backup, and lasts only until the archive passes the reset. The loss must still be shown, and at rest every reading is judged again without it |
| b87f215: two tests of the depot's witness went | They went with the fix, which was undone. Its known issue and test stand |
| 2be966d: the oracle keeps a revived reading out of `latest` | Right for the fix, but **looser, and not tightened.** Which early readings are outdated is taken from the depot's own settlement, and not checked. A depot that called too many so would leave a sensor out of `latest` until it next reads, and the oracle would agree |

## What had not

The guide's test (74d9529) only avoids a base port that `deploy` rightly refuses. Alertmanager's test waits twice as long since the least wait was doubled, without which it would show nothing. 0f32954 narrowed excuses.
The two planted bugs that were redone are the same bugs. The other changes follow a signature or add demands. The simulation's new `known_issue_` tests up to d750fc1 were run, and each fails with the complaint that its bug should cause.

Another reader took the changes from 2be966d to 0abb658: the rewritten test of a quiet depot in `old_labels.rs` (19e5f92, eb82bc3) adds a case and demands the cut and its time too, but had dropped the first timing, which is **run again** beside the new ones.
The release's tests (ac06ff7) only give a restore the record of revocations that a real root has, and demand as much as before of every sample; the conversation was recorded again with one count changed; 0abb658 made a test of exports a known issue, with the same demands, as it undid that test's fix; and the other changes only add cases.

## Three excuses were narrowed

| Gap | It now also takes |
|---|---|
| `ResetShownLate` | A hub that has been away since the restore, and a lost disk that has had no reset. Seed 320 had been counted here for a reset that trimming explains |
| `UnarchivedThoughOnDisk` | A reading that its depot lists in `lost`, as the known issue says. The oracle still cannot tell whether a hub had kept the report's sum, and the plans of `lost_disks.rs` keep their own, wider rule |
| `DamageOutlastsBackup` | 10,000 more readings or a reset on the damaged disk, a restore of the roots, or a running copy |

Seeds 0 to 1,999 pass with these at e988628. None now meets `ResetShownLate`, where eight did. Eight meet `UnarchivedThoughOnDisk`, as before, and none `DamageOutlastsBackup`.
