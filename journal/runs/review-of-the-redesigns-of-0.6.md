# A second reading of the limits, closed issues and changed tests of 0.6

A model that wrote none of it compared 29a0faba with 970b9514. **Nothing was built or run,** so each finding is from reading.

## Limits

A limit needs two runs that leave every node with the same bytes, the safe result, and no fact that could have been kept. Of 14 new ones, ten are agreed, one is agreed in part, and three are refused.

| Entry | Verdict | Why |
|---|---|---|
| A founding on a history of 0.4.0 | Agreed | 0.5.0 began histories with the same head, so no mark can help now. To believe nothing unsigned is safe |
| A zero of 0.1.0 | Agreed, narrowly | `null` claims nothing. Only the roots lack the fact: a depot's log may have it. A row that 0.2.0 to 0.5.0 converted still says `true`, and the roots cannot now pick those out |
| A slow clock that every node shares | Agreed | The sender and the control room are told, and nothing acknowledged is lost |
| `pending accept` with the log out of reach | Agreed | It waits by default. An operator chooses, and is given the number |
| A flipped bit | **In part** | Answering until the next comparison is a limit. Saving is not: the fact is that comparison's verdict. `Health::confirmed` gives up after 10 s, and the vault's `Object::of_state` never asks for it. That was a known issue, and is [mended](../vouching.md#states-that-are-saved) |
| A note in the same words, with no `seen_at` | Agreed | It cancels no page |
| A note that a second restart leaves undated | Agreed | Nothing measures the time that a depot was off. It pages |
| A broker's crash | Agreed | The second run needs the crash too, or the packet ids differ. The entry now says so. It counts, and drops nothing |
| A reused packet id | Agreed | A marker only moves the doubt. The first such drop is silent |
| A changed value after a crash or a reuse | Agreed | It is the same doubt. Only the simulator's excuses stand for a test |
| A first series that never reached the roots | Agreed | The claim never left its disk, and raises an alarm when it turns up |
| Copies without MQTT 5 | **Refused** | The bytes are the same only because the depot puts both filters in one session. [Its own entry](../bugs/first-copies-counted-twice-without-mqtt-5.md) says that a session for each could tell. That has costs, which makes it a trade-off. It was opened again, and [fixed](../twins.md) |
| A message that waits for a sensor's new depot | **Refused** | As written the runs differ: a shared broker would hand over both messages. They match only if the second has a broker for each depot. Which it is could be kept, by a setting or by a marker that the old depot publishes at its release. Nor is a silent double count safe, since the new depot knows that it was away and could keep such readings pending. It was opened again, and [fixed](../twins.md) |
| A key at a clone or an old image | **Refused, and deleted** | Another node has the stamp, and `offer_stamped` looks it up when the logs are joined. The simulator's messages meet images and clones with no such excuse. So it seems to count once, and the entry to be out of date. It named no test |

That a key is forgotten after 100,000 others, or 10 minutes after a move, is a stated term and no limit. The page says so.

## Known issues that have gone

Each deleted file was matched to its old test, and that to its successor.

| Group | Verdict |
|---|---|
| Kept messages, frames, keys, filters and devices | The old tests are ordinary, with their assertions. A long queue and overtaken changes moved into the simulator |
| Defrosts, sirens and notes | The same, and most gained cases |
| Alarms on rows (five) | Each has a successor. That of null rows is stricter: it demanded one of four forms, and now all |
| Pending readings, retirements, old images, totals, `previous`, `verify` | The old tests are ordinary. The explanation after a rebuild has its plan, 510319, unchanged |
| Upgrades | Each has a test, or one of the limits. Going back is fixed by refusing the change |
| Restores with a test of their own | Six old tests are given a vault, and keep their assertions on what stands. The version, the empty disk and the revoked token pass in an epoch. The backup's limit has its plan, 848579 |
| Restores whose tests were deleted: pages again (three), the repeated note, the dropped maintenance, the notes of 0.4.0, the revival, the lone root's old history, the revoked old key | Agreed. With a vault, the simulator demands the lost state's digest, and tells no judge. Without one, the epoch's terms allow each, or the hub is named. No test plays these very stories, and none counts pages across a restore of real processes |
| A hub that is newer than every history | **Brought back,** for epochs, and [since fixed](../bugs/hub-newer-than-the-backup-is-not-awaited.md). Plan 817332 passes because it was given a vault. An epoch promises that a hub which has more is named, and `links/sessions.rs` turns this one away with a line in the log. The simulator skips such a restore |

## Judges and tests

### Weaker, and to be mended

| Where | What has happened | To mend it |
|---|---|---|
| `sim/src/excursions/disorder.rs`, `may_be_in_parts` | One reading out of reach, or one of an old image under a retired number, relaxes the whole stay. A true run may then be listed any number of times, by excursions that overlap. The old judge allowed one uncut, and no overlap, always. `was_resumed` is in no guide, and is no `Gap`, so nothing counts it | Relax only the runs that touch the gap or the cut. Demand no overlap again. Count the excuse |
| `system/releases/under_load.rs` | It waits for "or migration: ", which 39d21531 took out of the message. The test is ignored, and fails with 0.2.0 or 0.3.0 | "the migration: " |
| The two refused limits' tests | They demand the double count | Make them expected failures again |
| `intake/src/earlier` | `a_key_of_release_0_4_gives_its_times` and `the_file_of_release_0_4_0_is_read` are gone, and the code that reads those files has no unit test. The new system test has only 0.5.0's | Send the 0.4.0 sample's key again after its upgrade, and restore the second |
| The lab | Every restore has a whole vault, so no epoch is judged under the harsh faults on real processes | A run with no vault. [Done](../epochs.md#in-the-lab) |
| `check/src/sources.rs` | `is_behind` goes by `logged_at`, and excuses a lively sensor that is shown as silent even if the log is ahead. Only the opposite demand asks for true dates | Bound the age by when the reading was sent |
| `outside_check/judge/excursions.py` | Two uncut excursions may cover one run if their starts differ. The last list is held exactly, but not for a moved sensor | Keep the old rule for those |
| `sim/src/histories.rs` | `judge_gathering` rightly went. But this judge does not demand that a hub which has more is named. Only scripted cases do | Demand it at rest. Done |
| `a_depot_and_a_hub_that_have_been_revoked_are_not_awaited` | It is gone, though roots that load a vault still wait for over half the hubs | The same story with a vault |
| Seeds 825956 and 831105 | They left the cases, and are not in `pinned.rs` | Pin them. Done |
| `sim/src/progress.rs` | A depot that was told of a retirement gets a clone's turn more to take readings. That is a widened excuse, and is not counted | Give its reason, or count it. Since done: it is `NoIntakeInCopysTurn` |
| `a_loss_of_pending_readings_is_dated_before_they_were_logged` | It takes the time of logging from the depot's own `pending.since()` | Take it from the test's clock |
| Premises that were dropped | `a_busy_device_that_the_depot_lacks…` no longer starts with a reading that is dated ahead. `…the_other_depot_passes_its_own_on_first` no longer has the new depot hear first. The cases in `closures.rs` of an awaited hub assert no wait | Restore each, or rename the test. Those of `closures.rs` have a vault too now, and assert the wait |
| `page_with_chromium/finding.rs` | "in the 6 min from" became "in the 6" | Name both forms |

### As strict, or stricter

- **Restores' tests.** Those that went were of gathering, forks and witnesses, which are deleted. The rest keep their stories under an epoch's terms. The simulator's oracle no longer lets `version` go back at any restore.
- **The lab's restore.** Every excuse for one is gone, and answers are due within 30 s. The proof that the vault was loaded may take the whole run, but the checker judges the time.
- **Excursions.** Apart from the above, the simulator, the checker and the outside check now demand exact runs where an overlap used to do. Under a rule that has been replaced, a withdrawn excursion still passes for a true run's listing.
- **Pages and explanations.** A withdrawn excursion may not page. A note goes by its arrival, and a defrost by its readings' clock.
- **"Behind".** The simulator demands it and forbids it, with 10 s between.
- **Gateways.** No limit, wait or count was changed in the tests of real processes, but for the limits above and pending readings that now stay.
- **Losses.** A reset must now come before each pending reading that is gone, and the excuses for future readings and for a depot that was let go are deleted.
- **Notes against values.** Marks are no longer compared while a full disk has not logged a change. [The reason](../small-causes.md#others) holds.

## Not reached

- Tests that were only added, but for the vault's. The judges of alarms and of messages were not checked against the contract.
- The bodies of the unit tests that moved to `intake` and to `root/src/alarms`, and those of `root/src/state/excursions/any_order_tests.rs`. They were matched by name. About a dozen of `strangers`, `changes`, `keys` and `parse` have no namesake, and we took the simulator's messages for their successors.
- The plans that moved to `fixed`, but for two, and whether any passes under 24 timings. Recorded conversations, transcripts and planted patches.
- The redraw and the runner, which have [their own reading](review-of-the-redraw.md).
