# A review of rule edits and limited tokens

It covers e8c22d8d and c7519b18, and tests that e9b862e6 and 38f3c31f changed. The reviewer wrote none of them.

## Found

Three regressions, all open at the end of the review. Each showed twice in two runs of the real programs, and neither at 0.4.0 nor without its trigger. The causes are from reading the code.

| What goes wrong | Cause | To try |
|---|---|---|
| Under 0.4.0 a rule is put while a door has long been open. After an upgrade the run is never listed, though the door reads open twice more. 0.4.0 lists it then | The run is now due at the rule's start, which is behind the cursor, so the depot takes it as told | Tell open runs again after an upgrade. Meanwhile, an edit of the rule lists it |
| A sensor changes hands, and its rule is edited. The new owner's late reading becomes the `max` that the former owner sees, at the roots and the depot | Widening an earlier rule's excursion does not note the number that the reading was logged under | Note it in both lists |
| A rule goes from `value > 8` to `value < 2`. A frost that late readings show only widens an acknowledged warm excursion that the same reading ended | They are matched by name and end alone | Widen only under the same limit or condition |

A new rule, its edit and a depot's restart listed nothing false for doors that had last read open and were then retired, moved, brought back, or relabelled into or out of the rule.
The page, the paging of the list, the charts and a depot's second check of a token were read in part, and not run.

## Second readings

These are from the code. No test or seed was run.

| Test or judge | Verdict |
|---|---|
| `by_definition`, the judge of runs, and the case of a standing value in `rule_times.rs` | Accepted. The old ones demanded that an open door is missed. The new ones demand its excursion, and none for a door that was shut |
| The judge of late readings, with `heirs` | Accepted for a later rule with the same `when`. **Refused for one with another:** an excursion may now start at a reading that never broke its own rule, which the old judge forbade. Heirs should have the same condition |
| `known_issue_a_wrong_clock_that_the_root_shares_rejects_true_readings` | As strict: it passes only if the reading is rejected and `rejecting` says so. But the old test was not wrong. The contract demands that rejection, so a fix must change the contract too |
| The new query in `drafts.rs` | Accepted. It keeps the draft's warning, adds the refusal, and still demands a warning on a saved query |
| Seed 320224 | **Refused as a replacement.** It stands only as the expected failure of an open bug. The old test was right, and the violation that is now allowed is the very kind that a differing id gives, so the seed no longer guards its fix. That its plan fails at 0.4.0 was not checked |

## What followed

The widening was undone, with `heirs`, which ends the second and third. The first is a known issue.
