# A rule that was tightened while a door was open paged nobody

**Found by** an outside test of excursions. It needs no fault.

**How it showed.** A door with a `period` was open for 50 s. After 12 s its rule went from `for = "30s"` to `"5s"`. Nothing was ever listed. If the old rule had listed the run already, the edit cut it, and the open door had no open excursion.

**Cause.** A new rule covered a run only if it had a reading after `since`, or was not yet due then. So a standing value that was overdue belonged to the old rule, which had ended before its own deadline.
The simulator's judge and the query crate's model had the same definition, so neither could see it.

**Fix.** A standing value is due at its deadline or just after `since`, whichever is later. That removes the case of "not yet due" from the evaluator and from both models.

| Option | Outcome |
|---|---|
| Let the reading that ends the run confirm it | Pages only once the door is shut. Not tried |
| Let the old rule last until its deadline | Does nothing for a first rule, or for a run that the edit cuts. Not tried |
| Due just after `since` | Chosen. The events are still a function of the log |

**Test.** `a_door_that_is_open_when_its_rule_is_tightened_has_an_open_excursion`, which also compares the depot's own list.
An older case demanded that a new rule with a `for` of 20 s list nothing for a door that had been open for 30 s, and stayed open for 30 s more. It now demands the excursion, and another demands none for a door that was shut before the rule.

**Cost.** An edit pages again for a door that is still open, as it does for a freezer that goes on reading. A new rule also pages for a silent sensor with a `period` whose last value breaks it.
By the code, a run that 0.4.0 missed, and that still stands at the upgrade, may stay unlisted: a depot that starts takes the roots to have each run that was due by its cursor. That was not tested.

**What the fix broke.** [A review](../runs/review-of-rule-edits-and-scope.md) showed that a run which 0.4.0 had missed is not listed even at its next reading, if the upgrade comes between. It is due behind the cursor, so
the depot takes it as told. Now each session's first report tells again of any open run that has no reading since its rule began, and the roots ignore one that they have.
Such runs are few, and end at the next reading. Repeating every open run would have cost each move of a depot during a thaw. The test is `a_value_that_has_stood_since_before_its_rule_is_told_of_by_each_sessions_first_step`.
