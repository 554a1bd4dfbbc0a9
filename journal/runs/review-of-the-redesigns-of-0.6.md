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

| Where | What has happened | To mend it | When it was read again |
|---|---|---|---|
| `sim/src/excursions/disorder.rs`, `may_be_in_parts` | One reading out of reach, or one of an old image under a retired number, relaxes the whole stay. A true run may then be listed any number of times, by excursions that overlap. The old judge allowed one uncut, and no overlap, always. `was_resumed` is in no guide, and is no `Gap`, so nothing counts it | Relax only the runs that touch the gap or the cut. Demand no overlap again. Count the excuse | Mended. Overlaps fail, and both excuses are counted |
| `system/releases/under_load.rs` | It waits for "or migration: ", which 39d21531 took out of the message. The test is ignored, and fails with 0.2.0 or 0.3.0 | "the migration: " | Mended |
| The two refused limits' tests | They demand the double count | Make them expected failures again | Mended. Both now demand one count |
| `intake/src/earlier` | `a_key_of_release_0_4_gives_its_times` and `the_file_of_release_0_4_0_is_read` are gone, and the code that reads those files has no unit test. The new system test has only 0.5.0's | Send the 0.4.0 sample's key again after its upgrade, and restore the second | Mended, in `messages/earlier.rs` and a system test |
| The lab | Every restore has a whole vault, so no epoch is judged under the harsh faults on real processes | A run with no vault. [Done](../epochs.md#in-the-lab) | Mended, behind `--no-vault` |
| `check/src/sources.rs` | `is_behind` goes by `logged_at`, and excuses a lively sensor that is shown as silent even if the log is ahead. Only the opposite demand asks for true dates | Bound the age by when the reading was sent | Mended, with a test |
| `outside_check/judge/excursions.py` | Two uncut excursions may cover one run if their starts differ. The last list is held exactly, but not for a moved sensor | Keep the old rule for those | Mended. The last list is exact for every sensor |
| `sim/src/histories.rs` | `judge_gathering` rightly went. But this judge does not demand that a hub which has more is named. Only scripted cases do | Demand it at rest. Done | Mended |
| `a_depot_and_a_hub_that_have_been_revoked_are_not_awaited` | It is gone, though roots that load a vault still wait for over half the hubs | The same story with a vault | Mended, in `vault/vouching.rs` |
| Seeds 825956 and 831105 | They left the cases, and are not in `pinned.rs` | Pin them. Done | Mended |
| `sim/src/progress.rs` | A depot that was told of a retirement gets a clone's turn more to take readings. That is a widened excuse, and is not counted | Give its reason, or count it. Since done: it is `NoIntakeInCopysTurn` | Counted, and as wide as it was |
| `a_loss_of_pending_readings_is_dated_before_they_were_logged` | It takes the time of logging from the depot's own `pending.since()` | Take it from the test's clock | Mended |
| Premises that were dropped | `a_busy_device_that_the_depot_lacks…` no longer starts with a reading that is dated ahead. `…the_other_depot_passes_its_own_on_first` no longer has the new depot hear first. The cases in `closures.rs` of an awaited hub assert no wait | Restore each, or rename the test. Those of `closures.rs` have a vault too now, and assert the wait | Mended, all three |
| `page_with_chromium/finding.rs` | "in the 6 min from" became "in the 6" | Name both forms | Mended |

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

## The later fixes

Another model that wrote none of it compared 970b9514 with 39cf38d1. **Nothing was built or run here either.** That a test fails without its fix is its author's word.

### Later limits

| Entry | Verdict | Why |
|---|---|---|
| A note whose depot is cut off and loses its disk | Agreed | No other disk differs |
| Fast starts that pass for downtime | Agreed | Nothing measures the time that a depot was off. The simulator's excuse is wider than the entry, since it holds with a root in reach too |
| A clone and its depot give equal values one millisecond | Agreed | One request that is posted to both leaves the same bytes. The fix's test had left this case out, and it had no entry |
| A flipped bit | Agreed now | Nothing is saved before a comparison |
| A vault that lacks its last seconds | **In part** | It takes a store that loses what it has confirmed. But a hub could keep more, at a packet for each report, and its file is not synced. Its test shows only the harmless run |
| A first founding | **Refused** | A second hub has the fact. It was a known issue, and [most hubs are now asked](../hubs-vouch-at-every-start.md) |
| A shared broker that is slow | **Refused** | Pings could show a stall, the depot knows when it has given up on a queue's end, and a twin would be safe. A stall has been [fixed](../twins.md#a-ping-is-the-marker), and a paced queue was a known issue, [since fixed](../twins-are-counted.md) |

### Bugs that the reading found

| Bug | Now |
|---|---|
| A hub forgot the roots' version when its machine rebooted, and still vouched. Tests had only restarted its process | Fixed, with a test |
| Disks and a vault that are put back together agree, so no hub is asked | It had no test, and is [since mended](../hubs-vouch-at-every-start.md) |
| An owed recheck is lost with its disk. The guide and the judge had excused that | [Fixed](../owed-rechecks.md) |
| Only the newest owed gap was sought. One passed reading that was dated ahead held up the others | Both changed, with no new test |
| Discarding twins, as the guide advises, lost new messages. Only the journal and a remark had that | Open, with no test. It has [since been fixed](../twins-are-counted.md) |
| A depot's word on its unsigned copies has no cap | [Open](../../docs/known-issues/theft/a-key-that-is-stolen-during-an-upgrade-waives-its-depots-signatures.md), with no test |

We found no bug in the notes' way into the log, or to the roots.

One run of the outside check said that a depot's note was lost. Its record and disks show that it was not: every root and hub has it in `history`. A cut-off depot had listed a run of 8 s, and its sensor had moved.
The parts that counted at the two depots last 3.6 s and 3.3 s, under a `for` of 5 s, so the roots rightly list no excursion. `_judge_notes` looks only on excursions. It should look in the audit log too, and until it does such a run fails.

### Later tests and judges

| Change | Verdict |
|---|---|
| The lab waits for the other roots before it destroys a disk | Two lost disks are beyond the promises, so the test was wrong. But the wait first hid a slow rebuild. It now fails the run, and is as strict |
| The lab takes from the archive what a depot logged after its log was read | Agreed. That is still held to the receipts, and a missing log fails the run |
| The simulator holds back lost roots' write while a vault is being loaded | **Weaker.** It removes the fault of seed 7400173, which is untraced, so its open plan now passes for no fix. Have the judge follow that command instead |
| Plans 5000551 and 5013415, fixed in passing | Agreed. Each has a cause, and was played without its fix |
| Plans 3008854 and 3000997 | Agreed, narrowly. The first fails with a planted bug, and its own cause is only likely. The second had been overwritten, and is back |
| Plans 1830, 827635, 3009460, 6100724 and 930403, put down to the simulator | Agreed. Each change is as narrow as its reason. 6100724 then showed a true fault too, which was fixed |
| Leads, in `upgrade.rs` | As strict. No one test goes from an old folder to the roots, but three cover the parts |
| `old_labels.rs` | Agreed. The new test reads the depot's log, and one of the archive's has the other half |
| Five cases that were given a vault, and a repeated note that pages again in an epoch | An epoch's terms allow those |
| The judges of alarms, notes and messages | Stricter |
| The judge of pages | Its new excuse first needed no step of time. It now does, and is counted |
| The checkers' epochs, and `behind` in the outside check | Agreed. `behind` is only allowed there, and not demanded |
| `trial.rs` plays on only plans with rows | Agreed. It could pass with no plan, and now demands one |

Seeds 250 and 559 of the simulator's messages fail, outside the range that is run. [Their entry](messages-through-moves-and-crashes.md#the-simulators-messages) blames the oracle, and we did not check that.

We did not read the replays of 0.5.0, the evaluator's changes, crowded percentiles, the archive's readers, or the lab's tools for many machines.

## What the harsh run loosened

A model that wrote none of them read the judges and limits that came of [tracing the harsh run](the-harsh-run-traced.md), and ran their tests.

| Change | Verdict | Why |
|---|---|---|
| `time` gets 5 s while a root's clock is wrong, or all have just started | Agreed | That is the promise. At other times it is stricter |
| A slow `logged_at` is excused until a depot that started with a wrong clock has a path | **Tightened** | It was also excused if the depot had been current, so long as no path had lasted 30 s. And after a start with a true clock it was only called late. Both are now wrong |
| `archive verify` lets a loss begin 1 ms earlier | Agreed | Whoever could hide records so could already have claimed the next millisecond, and either is shown as a loss |
| The run's history is 8 days old | Agreed | At 3 days the fault had no effect on most days of the week |
| The limit on a slow start with no root in reach | Agreed | Its test has both runs. Not to step is the safe result, since a log cannot go back |
| The limit on a log that starts from a late word | Agreed, **once it had its second run** | The test had only the delay on the way down. It now has it on the way up too, where to follow the clock would be wrong. The roots cannot tell either: in both, a report arrives 6 s after its log time |

## Three later limits

Someone who wrote none of them read the rows for a rule's end on an old image, a new disk's queue, and a broker that holds a message back, and agreed with each.
The first pages and the second waits for an operator, which are the safe results. The third counts twice. Its safe result would stop every moved door, since a depot cannot tell a shared broker from its own without publishing there.
