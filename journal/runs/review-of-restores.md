# Review of restores, upgrades and the one list

A model's review of 840c34b7, 07786cd1 and 437fe761, on real processes. Each find showed at least twice, and not with its trigger left out, unless it says otherwise.
Unless stated, d1 is under h1 and d2 under h2, sensors read each second, the rule is `value > 8` for 5 s, and `restore` has no flag.

## Finds

### 1. A node that was given a new key is not awaited

**Steps for a hub.** Back up. Revoke h1's key, issue another and start it, as `docs/operations.md` says. Stop h2 and cut d2 off. Move a sensor from d2 to d1, and send one reading to both.
Stop h1. Restore with h2's `history`, as on a new machine. Start h2 and mend d2. Start h1 after 25 s. Nothing is awaited, and **the reading counts twice**.

**Steps for a depot.** Back up, replace d2's key, wait 15 s, stop d2 and restore. Answers come unasked, with d2's coverage 18 s back, and 6 of its 24 readings.

**Cause.** `is_shut_out` and `is_hub_shut_out` go by the serial that the backup last saw. The history brings the revocation, and not the new key.

**Fix to try.** Enter it in the history when a revoked node is first heard under another key. Or excuse only a node that has been turned away since the restore.

### 2. A note makes the roots throw away a hub's changes (regression)

**Steps.** Back up with an excursion open. Stop h2. Add a sensor to d1, and revoke a token. Stop h1. Restore with h2's `history`, and start h2. Acknowledge the excursion. Give h1 up, and start it 10 s later.
The token is listed again, d1 is held, and answers get 503. With no note, or on 0.4.0, both changes come back, as `docs/operations.md` says they do.

**Cause.** A note is now an entry in the same chain. It takes the place of h1's, and `gather` replaces a parted history unasked.
By the code, `Settled` and `FleetShown` do the same, and the latter needs nobody to act. Giving up is now usual, since a hub that is down stops every depot.

**Fix to try.** If the roots' own tail has only entries that `can_wait`, take the hub's blocks and enter those again after them. Or keep them in a chain of their own.

### 3. A second restore undoes what was confirmed during the wait (regression for revocations)

**Steps.** Back up, stop h1 and restore. Write a note and a maintenance, and revoke a depot's key. All are confirmed. Restore again 10 s later, with every `history` in place, and start h1.
All three are gone, and the revoked depot is current. 0.4.0 lost the first two, but gave the revocation 503. The guide itself advises a second restore in two cases.

**Cause.** Deferred entries are only in the roots' state.

**Fix to try.** Save them beside `history` before the reply, and have `restore` read them.

### 4. A restore drops a note that was made at a depot

**Steps.** Back up with an ended excursion. Write a note at its depot, and see it at the roots. Then wipe that depot and let it recover, or retire it and leave it running. Restore. The note is gone.

**Cause.** `add_depot_note` makes no entry, and relies on the depot to send it again. By the code, so does `keep_unmatched`.

**Fix to try.** Enter both, once find 2 is fixed.

### 5. An upgrade changes ids and ends after two edits of a rule

**Steps.** Under 0.4.0, cut a depot off during a run. Edit the rule to `value > 9`, and 10 s later its `for` to 6 s. Mend the link, end the run, and write a note on each excursion. Stop cleanly, and run the new `up`.
Two excursions become three. `….1` was uncut, 39 s long and noted. It is now cut at 22 s and has no note, which is on `….2`.

**Cause,** by the code. 40959835 added `own >= end` to what is now `goes_on_as_twin`, and it also applies while a log of 0.4.0 is replayed. It shows before 437fe761 too.

**Fix to try.** Leave that test out if `is_as_release_0_4`.

From 0.3.0, with no outage, the same edits make `….1` and `….2` swap ids. That has no control. The reports come again as one, so the ordinals are probably given in another order: try that of the rule's versions.

### 6. An empty disk takes no readings while any hub is awaited (regression)

**Steps.** Back up, stop h1 and restore. Start d2 on an empty disk. Its own hub runs, but it gives readings 503 for all of 45 s. 0.4.0 takes them. The contract says that such depots "log on".

**Cause.** It needs a place before it logs, and `place` gives none.

**Fix to try.** Give it its sensors and tokens, and keep its readings as pending.

### 7. A restore forgets a cut excursion's peak, now at the depot too

**Steps.** Back up. A unit reads 9, and then 30 until the roots show that. Relabel it so that its run is cut. Restore. `max` is 9.
So it was on 0.4.0, but there the depot kept 30. It now takes the roots' 9.

**Likely cause.** The report that follows has only the event that confirmed the run.

**Fix to try.** Send the extremes of each run that a change of fleet ends within a report.

### 8. `migrate FILE` takes any backup for a fresh one

**Steps.** Back up under 0.4.0 without stopping the hubs, against the guide. Stop all 15 s later, migrate that file, and start all but d2. Its coverage goes back 14 s unasked. `restore` gives 503.

**Cause.** `is_upgrade` skips both waits.

**Fix to try.** Skip them only if no hub was linked in the backup.

## What held

- A restore kept every id, end and note of 17 excursions through moves, relabels and retirements, and of 45 through edits of rules. An upgrade from 0.4.0 kept the 17.
- With three roots, a failover during the wait and a quiet depot, answers came within a second of the last hub. A depot that restarted meanwhile logged on, and listed its run.
- Six folders of 0.3.0, each just after a wipe or a retirement, kept their counts and excursions.

## Changed tests and judges

| Change | Verdict |
|---|---|
| `play_without_notes`, in two cases of `restores.rs` | **Refused.** They had notes before, and leaving those out hides find 2 |
| The plan of 809623 went from `fixed` to `open` | **Refused.** No cause is given, no known issue names it, and its journal has it as fixed |
| The shift's judge excuses notes that were made while gathering | **Refused,** though the judge is stricter than it was. That is find 3 |
| `a_depot_and_a_hub_that_have_been_revoked_are_not_awaited` | Right, but it needs the case of a new key |
| `has_parted_from_a_hub` skips some restores | Accepted for two changes that conflict, which a new case covers. It must not skip histories that only notes have parted. Seeds 825956 and 831105 should stay as passing tests |
| Progress is excused while a hub has no path; cases that give a hub up; none is held meanwhile | Accepted: "Late beats wrong" |
| `--let-coverage-go-back` in four system tests; `/-/ready` during a migration | Accepted: "Restores and upgrades" |
| `Heirs`, `over_at` and `is_in_fleet` | Accepted. Late readings may widen, and a rule need not list what was over before it |
| `has_staff` in `each_rule_keeps_its_excursion` | Accepted. Real depots keep a list |
| A depot's cut is checked after it has compared; the full comparison of lists; `SplitOffAfterCut` gone; known issues that now pass | Accepted, and at least as strict |

## Leads

- A folder of 0.3.0 was refused twice after one `fleet apply` had retired a running depot and moved a sensor between its hub's two other depots, among further moves and relabels. No window had ended. The cause was not traced.
- Ids after three edits of a rule rest on the depot's list. A restore together with a lost disk was not tried.
- `tiertrack status` gives only the 503 while answers wait.
