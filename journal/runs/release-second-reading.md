# A second reading of the tests that came with release 0.4.0

A model that had written none of it read the changes to tests, judges and known issues from 5365d4bb to f9aad699, and ran nothing. Of the outside check's driver it read only the corrections.
Paths are under `crates/sim/src` unless they name a crate, `docs` or `outside_check`.

## Not approved

The worst come first. The first three are bugs that are now called limits.

| Where | What it lets through | The cure |
|---|---|---|
| `outside_check/judge/shift.py`; `docs/on-site.md` | A note that a depot has confirmed is dropped if its sensor has moved meanwhile. No disk is lost. The judge was right, and was excused after a run failed. `PROMISES.md` still says that such a note reaches the roots | Pass the note on to the new depot's run. Until then, list it under `lost-or-doubled`, and let the check fail |
| `docs/known-issues/limits.md`; `group/tests/damage.rs` | A root that goes wrong in memory is now "not a bug, since no node can tell", and its test demands the wrong answer. But another root can tell, at a cost, and could before it copies that state. The promises cover damaged bytes at a minority of the roots | Put it back under `wrong`, as an expected failure |
| `outside_check/judge/readings.py`; `docs/api.md` | After two losses between two reports, `reset_at` is later than readings that are gone. The judge now takes any `reset_at`. Its new demand on `record` is good, but needs an archive | Show the earlier time. Until then, list it, and make both demands |
| `docs/known-issues`: the file of seeds with no known cause was deleted | Its three seeds were traced. But [six new ones](../bugs/stale-spells.md) have no cause, and four were not shrunk. Nor is 701125 listed, where ids differ, or 700630, where a note is not on its run | List them |
| `expected.rs` | Eight of its twelve entries name files that are gone, three of them for a bug that was fixed. It has not been redone since the last changes of timing | Run the 2,000 again. Test that each entry's file exists |
| `outside_check/judge/facts.py`, `was_undone` | A wrong count is itself what excuses a snapshot, for every depot and row, if a restore and then a move or a clone come at any later time. So a reading that counts twice before a restore can pass. It left out 17 of 2,284 | Excuse only that depot's rows, and never a count above what it was sent |
| `lab/src/scale`, `stale_without_excuse` | It is a figure, and no violation, so a run that breaks promise 6 exits with 0. One reading that is an hour old excuses its depot, whatever the ingress | Count it. Require an hour of readings, and ingress at half the limit |
| `lab/src/scale/national/phases.rs` | The fleet now settles between the two edits, which is an easier load than the one that made 3,664 depots stale. The rig's hubs and depots also have an allocator that the shipped program lacks | Keep one run with no pause. Do not credit the product with the difference |
| `every_promise_names_a_test_that_exists` was deleted | A promise with no test. The test was not wrong, and nothing replaces it | Check at least that each section's links lead to tests |
| `staff.rs`, `is_older` | Another id for any open run from before its rule. The known issue needs a rebuild, or two changes in one outage. It is still stricter than it was | Require one of those, and count it as a `Gap` |
| `outside_check/judge/rows.py` | Any `since` between `from` and the start of its window, in a query that does not slide too | Require equality there |
| `cases/stale_spells.rs`, the lossy link | It skips a world that fails in any way in its first 40 s, even by a wrong answer. It needs 20% loss, where the seed had 4% | Skip only staleness |

## What could make CI fail

No certain failure was found, unless `expected.rs` is one.

| Where | Why | The cure |
|---|---|---|
| Property tests | 17 of the 18 files draw new cases on every run. `against_sqlite.rs` has less slack now, and the wire has new codings. Its 20,000 clean cases are 78 runs' worth | Give CI a fixed seed, and draw new ones by hand |
| `bench chaos` | The limit on traffic now covers the close, and there are three new judges, with few runs behind them. `copies.rs` excuses no fault of the hub's watcher | Run it many times. Excuse the watcher |
| `check/src/excursions/explanations.rs` | A sensor that falls silent and comes back begins a new spell in the product, and not here. A true explanation is then refused after `at_most`. CI's run is too short for that | Begin a spell after a silence too |
| `releases/from_hubs.rs` | Some requests to nodes that have just started are made once, and `refusal` panics on a timeout within `eventually` | Try again |
| `.ci/lint-scripts` | It installs from PyPI on each run, as two older steps do. The versions are pinned | |

The sample of 0.4.0 has this machine's boot id and uptime, which are ignored after another boot. Its authority lasts until 2047. The garbling tests have fixed seeds, and the outside check's own tests read no clock.

## The earlier cures

Those in the judges, which [the last reading](growth-second-reading.md#what-was-cured-in-the-judges) lists, are as it describes them. One is looser than before: on clear links in poor weather, `copied_to` may trail for 14 s after a move, where it had 11 s.
Readings are passed on at 0.5% again, and the case of 500 windows now holds 80%. Still not done: the two stories in `root/src/state/budget/tests.rs`, and `Unlisted` in the recorded conversation. The gap `SplitOffAfterCut` has no known issue.

## Looser, and approved

- **Two of the three limits:** an image of the whole machine, and junk after a mirror. The node that must decide has the same bytes in both runs. Their tests now assert what happens.
- **`holes.rs`, `can_read`.** A hub that a depot cannot reach is in reach only for what its neighbour may read. A new case holds both sides of that.
- **`survivors.rs`, `trial.rs`, `truth.rs`, `without_note.rs` and `storage.rs`.** Each corrects a false belief, and excuses only that case. A reading that is moved out of a lost range must be logged again.
- **A quiet depot's recovery in `scale/tally.rs`** no longer needs coverage within 3 s of the present. The contract measures that over the other depots.
- **The close of `bench`** waits for new queries' past, with the same patience. The restarts that rig a harsh run are real, so the checker is rightly told of them.
- **The outside check's clone** gets its last turn, and the same readings are demanded. An old copy may reject a value if it was first sent the other.
- **`garbled.rs` in `migrate`** tries only the reading of a backup. The assertion that a forged one fails is in [the journal](garbled-bytes.md).
- **The samples' filters** leave out only 0.4.0, which needs no migration. No test reads its `roots.backup`.
- **Two transcripts.** A depot goes home 2 s later, and one fewer moves in the storm.
- **`planted/run`** gives up after 2,000 seeds, not 20,000, and so reports a miss sooner.

## What landed later, up to ca4cc40a

No judge changed. `expected.rs` was redone, and each entry's file exists. CI's property tests have a fixed seed. Seeds with no known cause are listed again, by kind. The three bugs that are called limits remain so.

| Where | What it lets through | The cure |
|---|---|---|
| [Seeds 600698 and 803755](../bugs/new-seeds-before-0.4.md#later-sweeps) | A window is settled without its readings, which is a wrong answer with a known cause. The journal points to a fix, but the root has not changed since the sweep that showed it. No known issue or test names it. Nor does any name 807334, where an acknowledged reading had not counted | Land the fix with a case, or list it under `wrong`. List 807334 |
| `expected.rs` | Twelve seeds of 2,000 are set aside, five of them new. Three of those misstate something, and two are not traced. The journal points to a fix for 424 and 1297, which still fail | Fix them |
| `expected.rs`, `open_seeds.rs` | Each of their 24 seeds fails CI once it stops failing. d21cd45a changed the pace of backlogs after they were drawn | Run both again after the last change of timing. Shrink them to cases |
| `known_issue_a_backlog_of_a_few_pieces…` | Its fix was taken back, and that is listed openly. But it now stops at the first limit, so nothing tries the default of 2%, or the count of readings | Keep 2% as an ordinary test |

**Approved:** `cases/copies.rs` tries four latencies, where it tried one. It had demanded that the depot *is* stale at 450 ms, which is no promise. The oracle still judges that world, and three more.
