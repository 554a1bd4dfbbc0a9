# Review of merged histories, and of edits of a rule

A model's review of 461912e3, 1ba3e8f5, 19e7e931, 9280bcc5, 0b7cad06 and d1007cb7, on real processes. Each find showed at least twice, and not with its trigger left out. No regression showed on 8d167962.
To *part* the histories: back up, stop h2, make changes, stop h1, restore with h2's `history` and `--let-coverage-go-back`, start h2, and give h1 up.

## Finds

### 1. A note lands on another rule's excursion (regression)

**Steps.** Put the rule `mild`, and acknowledge its excursion. Part. Put the rule `critical`, which finds the same run. Start h1. `mild` is dropped, and **its note acknowledges the excursion of `critical`**.

**Cause.** `Acknowledged` is taken past a conflict, but names depot, sensor and rule by number. Each history gave that number to its own rule. By the code, the same holds for a `DepotNote`'s numbers.

**Fix to try.** Past a conflict, keep only the ids whose numbers are older than the fork.

### 2. An ended maintenance comes back into force (regression)

**Steps.** Add a window with `--to`. Part. Run the same command again, and end the window. Start h1. It is in force again, and a new excursion is listed as held by it.

**Cause.** The id is a hash of the request, and `End` renames the window. The fork's earlier `Add` is entered after that `End`.

**Fix to try.** An `Add` does nothing if its id was ended after the `Add`'s own time.

### 3. A merge revokes every administrator (regression)

**Steps.** Revoke one of two. Part. Revoke the other. Start h1. Both get 401. By the code, only a restore with `--new-admin-token` gets back in.

**Cause.** Two revocations never conflict. That fails safe, but no guide says it.

### 4. A depot that never ran is `lost` from 1970 (regression)

**Steps.** Add a depot, and never start it. Restore. Retire it, and move its logger to another, which gets a warm stretch from before the move.
`readings_lost` is raised. The ten readings stay pending, with that alarm, and their excursion is not listed.

**Cause.** `begin_arrears` cannot tell it from a depot that began after the backup. The journal records this cost, and the guide to restores does not.

### 5. Making a token again drops a hub's changes of fleet and rule

**Steps.** Create a token, add a sensor and put a rule. Part. Create a token of that name again. Start h1. The rule is lost, and d1 is held.
It is no regression, but `docs/control-room.md` now says that only a change of fleet, query or rule does that.

**Cause.** A conflict of tokens bars every later change of the catalog, though none rests on it.

**Fix to try.** Let such a conflict bar only that name.

## What held

- A given-up hub brought back a sensor, a rule, a revoked token and eight notes, four of them a depot's, past a revocation and a maintenance. Each note was listed and audited once, after a second restore too. No `history.interim` was left.
- `migrate FILE` waits for an absent depot if 0.3.0's backup was taken while hubs ran. It does not if 0.4.0's was taken just after they stopped, and coverage stands.
- A relabel that cuts a run keeps its peak, takes in no reading under the new label, and is the same after a restore.
- After edits of `for`, `grace` and `unless`, uploads that refute nothing leave every explanation as it was, at the roots and at the depot.
- The scripts pass that first showed the revoked root's key, the report that denied an excursion, the frozen explanation, the reworded rule and the siren's all-clear.

## Tests, judges and known issues

These were read, and not run.

| Change | Verdict |
|---|---|
| A version's change is compared by its entry; the roots must have every hub's entries | Accepted. It is stricter, but goes by the history alone, so it cannot see finds 1 to 3 |
| The shift demands each note in the history at once, unless as 0.4.0; `play_without_notes` is gone | Accepted, and stricter |
| `has_parted_from_a_hub` skips only a conflict of versions | Accepted, and stricter |
| `DeleteQuery` as the rival change; `true_one` from the hub | Accepted. A revocation now merges, and the second case asserts its conflict |
| A revoked hub is excused after a witness; 503 and then 401 for a revoked token | Accepted. The narrower known issue has its own test |
| `migrate_backup` adds `--call-it-a-restore` | Accepted: it takes the same path as before. But the commit adds no test of the guide's own steps, with hubs stopped and no flag |
| A cut-off depot's edit lists two excursions | Accepted as a change of behaviour, which the changelog names. It is as strict. The old demand was not wrong in itself |
| The siren's case with a log that is ahead | Accepted. It only adds |
| Known issues deleted: a depot's note, a second restore, a displacing note, a cut peak, a stale backup | Fixed, and each has a test |
| Known issue deleted: a new key that the history lacks | **Only narrowed.** Its test uses a borrowed file. Its journal admits that a lone root cannot tell an old copy of its own, and by the code the hub is then still excused |

No test in these commits covers `report`'s refusal, or a depot's list taking an explanation back after an edit.

## Leads

- By the code, `migrate FILE --call-it-a-restore` also counts readings before the hubs are heard, and asks for no witness of revocations. `restore --let-coverage-go-back` keeps both waits, and the flag's help names only depots.
- By the code, a root rewrites a borrowed `history` without its signatures, so at a second restore it passes for its own.
- By the code, with two of three roots lost and one hub down, every token gets 503, `give-up` too. The message names the way out.
- 19e7e931 and 9280bcc5 were only read. No group of three roots was run.
