# A second reading of the tests that came with quiet depots, rations and depots' own lists

A model that had written none of it read the changes to tests, judges and known issues from 57f7cebb to 32c67428, and ran nothing. Paths are under `crates/sim/src` unless they name a crate or `docs`.

## Not approved

The worst come first.

| Where | What it lets through | The cure |
|---|---|---|
| `cases/pending.rs` at a limit of 0.5%, and `cases/backlogs.rs` with 500 windows | Both passed at 57f7cebb, and are now expected failures with no cause traced. Neither test was wrong. They are listed openly, but now pass if the readings are never passed on, or if the minute goes right up to the limit | Fix the budget. Until then, also assert that the readings arrive in the end, and that the minute stays under 80% |
| `expected.rs` | Ten seeds of the first 2,000 are set aside, none of which was before. Seven break promise 6, and have no case. Three of those have no known cause. The next change of timing will lose them | Shrink each to a case, and fix it |
| `hub_copies.rs`, `leeway`; `waiting_for_disks_makes_no_far_depot_miss_its_beat` | `copied_to` may trail for 11 s with every disk well, given a latency over 20 ms or any loss, which is four plans in five. Trouble on any link makes that 18 s for every depot. The old equality was the contract's, and the known issue admits only 5 s and a beat | Count it as a `Gap`. Allow 5 s and a beat, twice only after a move, and only for that depot's hub and watcher. Keep the case's equality as an expected failure, and name far hubs in the known issue and `docs/api.md` |
| `explanations.rs`; `check/src/excursions.rs`, `may_be_explained` | A false `explained`, which holds back a page. The simulator takes the product's `explained_until` at any depot that has trimmed, broken or been damaged, or has a sensor with a period. The checker takes `explained` on trust everywhere | Always require that an explanation lies within a true spell and its grace. Lacking log may excuse only a missing one |
| `staff.rs` | A note that never reaches the roots, if they lack its id. Once a log has been trimmed, any id. A depot's `explained`, which silences its siren, is never compared | Look for the note on that sensor's and rule's excursions, as `lab/src/bench/on_site.rs` does. Always compare open ids and `explained` |
| `lib.rs`: `known_issue_a_rules_end_cuts_the_last_step_of_a_long_backlog_in_two` was deleted | The issue stays, with no test. Nor have four new ones: a quiet depot's late page after a defrost, an old image's labels, a moved reading that counts twice, and a slow root | Write a case for each |
| `lab/src/scale/national/phases.rs` | A quiet depot has until 420 s after the *last* phase to recover from any fault, where promise 6 gives 330 s. It need never go home, or cover what it logged after the last fault. The killed hub restarts before most quiet depots have noticed, so they never fail over | Fail if `others_recovery_ms` passes 330 s. At the end, wait for them to be home and covered. Keep the hub down for a whole pace in one run |
| `docs/known-issues`: `depots-are-moved-between-hubs-that-are-all-starved.md` was deleted | It also covered twenty times Coldway. That run still had 3,005 moves, and [has not been repeated](../congestion.md#what-the-first-attempt-missed) | List that part until a run shows it gone |
| `check/src/copies.rs` | A quiet depot's `copied_to` may trail by its whole `stale_after` for ever, which is three reports in `chaos`. That promise has no 10 s to replace | Time how long it has trailed, as the simulator does |
| `root/src/state/budget/tests.rs` | Two stories were not ported: routine reports beside a large message after 80% has gone without credit, and after 72% with 14% more that may never have been sent. The new bursts are all granted by the budget itself | Port both, as expected failures if they fail |
| `holes.rs`, `true_hole_at` | Any hole of a depot, for 120 s after it reported a true one elsewhere in its log | Keep the range, and excuse only that |
| `holes.rs`, `note_fetch` | One fetch with a full disk, or with a holder away for an instant, makes the whole gap unreadable for good. A rule that comes after it has been filled may then miss its runs | Clear `unreadable_to` for rules that are heard of once the gap is filled |
| `hub_copies.rs`, `check_copied` | Any covered record from before a break that no hub has, while the depot has a clone | Require that it lies in the hole that the source shows |
| `check/src/sources.rs` | A quiet depot may be stale at any age, for the rest of a run in which a clock that it depends on was once wrong | Go back to the 6 s then |
| `check/src/view.rs` | Any value of a row's first aggregate, if it has several | Judge each alias, and that the row's own are the first's |
| `query/tests/query/against_sqlite.rs` | An error of 0.01 in any aggregate of arithmetic above 1e8, even a maximum. A superseded row with neither end proved | Scale the slack by a sum's terms. Require the proved end again |
| `rewinds.rs` | A backup that holds a lost change is no longer restored at all | Restore it, and expect that backup's fleet |
| `lab/src/traffic/tally.rs` | `first_alert_p99_ms` now stops when the root hears that a depot has an unlisted excursion. The alarm comes 5 s later, and the listing is no longer timed | Give both times |
| `sim/conversations/19.txt` | The new recording has lost `Want`, and lacks `Unlisted` | Record a run that is short of credit |

## The earlier cures

Of the nine in [the last reading](rebase-second-reading.md), seven are applied as worded. The four ported tests reach their faults again, and older backups are drawn with lost disks. These two fall short:

| Where | What it lets through | The cure |
|---|---|---|
| `excursions/disorder.rs` | The excuse is much narrower, but is not counted as a gap, so nothing shows how often it is used | Count it |
| `StaleAtChangeOfHands` | `has_poor_links` is true if the plan slows any link at any time | Ask about that depot's links, at that time |

## Looser, and approved

- **Quiet depots in `oracle.rs`, `progress.rs`, `rows/coverage.rs` and the checker.** Each allowance is that depot's own `stale_after`, as the contract gives it. The longer wait for rest and the leeway in `closed_after_ms` excuse no breach of promise 6. No gate's limit has changed.
- **`MemoryLog::damage_at_end`, and damage in `storage.rs`.** The old models made logs that no disk can have. The new ones take no less.
- **`a_batch_torn_by_a_power_cut…`** also puts back the witness, which is written only after a receipt.
- **`a_dump_tells_of_damage…`** spoils half of the file, not 100 bytes, and asserts the same.
- **`an_old_image_and_the_original_take_turns…`.** The contract does not say whose turn is first. The counts are still exact.
- **`a_handshake_stays_small`** allows 700 bytes down, not 650, for a ticket. The contract sets no size, the limit upward is tighter, and a resumed handshake has its own.
- **The feed of `lab clinics`** was changed after two runs missed 10 MB. The old one held half the doors open, the new one is the target's workload, and the journal has all three results. Its gate covers sensors that read every ten minutes, as that workload's clinics do. At one a minute the figure is 12.6 MB.
- **`root/src/state/costs`.** The round of standbys' configs is bounded, so it cannot be equal in two fleets. No test holds that bound. The depot that "comes alone" had 39 late neighbours, which is a crowd.
- **Two known issues became limits:** a wrong clock that the roots share, and clones' turns over slow links. The contract allows both. The case at 900 ms stays as an expected failure.
- **The other deleted known issues** each have a fix or a corrected judge, and most a test that is no longer expected to fail. The one about a failure just after a backlog went too soon, and is back. The journal does not say which fix cured which of seeds 261, 767, 797 and 1758.
- **Refused SQL, the limit on groups, a sliding query's `since` and a retired sensor's queue** follow "New in 0.4".
- **`look_backs.rs`** lets a report wait for one slice, as the product's own pace does. The reference `round` is exact, where SQLite's is not.
- **`check/src/excursions/runs.rs`** asks for a run only once a late `previous` has made it true. A test holds that to the second.
- **`roots_that_never_covered_a_depot…`** expects a wider warning after its second lost disk. It still compares the whole text.
- **A percentile is refused at 40,000 sensors, not 7,000,** since a depot can now take more.
- **The judges' corrected facts** that the last reading lists by seed.

## What was cured in the judges

Another model, which had written none of these judges, applied the cures. Nobody has read its changes. Rows of the first table that are not here were not its part.

| Where | Now | Still let through |
|---|---|---|
| `explanations.rs` | Whatever is explained must lie within a true spell and its grace, at any depot | A spell under any period that its sensor has ever had |
| `check/src/excursions.rs` | The same, for the closing list | Earlier lists. A spell that silence should have ended, since a lost receipt hides the log times |
| `staff.rs` | Open ids and `explained` are always compared. A note whose id the roots lack must be on the excursion that has its start | The id of a run from before its rule, which is a known issue, and is not counted. A note on a run that the roots do not list. Notes have only four texts, so another can stand in |
| `check/src/view.rs` | Each alias is a question of its own, and the row's numbers must be the first's | |
| `against_sqlite.rs` | Slack grows only with a sum's terms, and the proved end is required. 20,000 cases of each of its two tests passed | |
| `hub_copies.rs`, `leeway` | 5 s and a beat, twice after a move, and only for that depot's links or poor weather. The gap `CopiedToTrails` counts it: 401 of 2,000 seeds. The equality is an expected failure | |
| `hub_copies.rs`, `check_copied` | The record must be in the hole that is shown | |
| `holes.rs` | A true hole excuses only its own range. A gap that has been filled excuses no later rule | The second, at a depot that has had a clone |
| `check/src/copies.rs` | A quiet depot's copy may trail for 10 s | A whole `stale_after`, while any hub is throttled, or within 30 s of a fault of that depot, its hub or a root. That is much of a run of `chaos` |
| `check/src/sources.rs` | 6 s, once a clock has been wrong. It has no test of its own | |
| `rewinds.rs` | A backup with a lost change is restored, and must bring its fleet back | One whose lost version has since been given to another change |
| `tally.rs` | It gives the time to the first page, with the alarm's 5 s, and to the first listing | |
| `excursions/disorder.rs` | The gap `SplitOffAfterCut` counts it: 3 of 3,500 seeds | |
| `StaleAtChangeOfHands` | Only that depot's links count, and only for 30 s | |

The stricter checker passed two new runs of `chaos` at 3 hubs, of 60 and 120 s. Older records lack the rules' `unless`, and could not serve.

### What they found

In seeds 0 to 1999 and 700000 to 701499:

- **A wrong answer, in 5 of the first 250.** If a spell's start had left the depot's log, its end was never told. A step compares the spells before it with those after, and such a spell explained nothing on either side.
  So a unit that stayed warm after its defrost paged nobody until `at_most`, by default an hour. The seeds had a short retention, and a full disk or a rebuild leaves the same log. It is fixed: the end now goes up as a limit, `Stage::ExplainedAtMost`.
  Telling it as an ordinary explanation would have explained runs from before the spell. Withdrawing all would have paged for true defrosts. Keeping the log would not have helped a rebuilt depot.
- **Ids that differ between a depot and the roots.** Seeds 52 and 1180 pass since restored roots keep a run's id. Seed 196 became a known issue.
  **Seed 701125 is open:** a depot with a clone and 20 s of retention, under a founding rule.
- **Seed 700630 is open, and was not traced:** a depot's note is not on its run at the roots.
- **Seed 969,** in which a hub fails as a clone takes its turn, had been excused by a link that was mended 40 s before. It is a known issue.

### Three more changes of tests, read for the first time

| Change | Verdict |
|---|---|
| `common/sensors.rs` gives a batch one time | Approved. The old test was wrong: a run that begins a millisecond before its spell is rightly not explained. No assertion changed |
| `thieves.rs`: no ticket, and then the welcome in the thief's first flight | Approved. The depot must still say nothing. The test now also waits for the reason in its log, so a handshake that fails for another cause cannot pass. The try of the thief's token takes any error, where it could ask for 401 |
| `cases/defrosts.rs`, and the 330 s in `national/phases.rs` | Approved: both only add demands. The second is one of the three cures that were asked for that file |
