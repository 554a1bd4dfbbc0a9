# After a rule's edit, a late reading listed an ended run again

**Found by** an outside test of excursions. It needs no fault.

**How it showed.** An excursion ended, its rule's `for` was edited, and a late warm reading moved the run's start back by a second. The run then had two uncut excursions.

**Cause.** A run that late readings show was merged only under its own rule's number. Under other rules of its name it was matched by its start, which is what late readings move.

**A fix that was undone.** Once a depot has looked back for a rule, such a run widens the uncut excursion, under an earlier rule of the same name, that the same reading ended. The roots and the depot's own list both do so.
A 0.4.0 log is replayed as before, since it may acknowledge the second listing.

| Match by | Outcome |
|---|---|
| The same `when`, and any overlap | Exact, but neither list keeps the condition of a rule that has gone |
| Any overlap | A new, stricter rule's run would vanish into an old excursion, and page nobody |
| The same end | Built |

[A review](../runs/review-of-rule-edits-and-scope.md) broke it twice. If the edit changed `when`, a frost vanished into an acknowledged warm excursion. And a former owner saw the new owner's late value as its maximum.
A missed page and a leak are worse than the bug, so the fix went, with the easing of the judge that it had needed.

**Fix.** The roots keep a digest of each rule's `when` and `unless`. A run widens an excursion of another version only if the digests are the same, or if it has the very same start and end.
Its values then count as the newest owner's. The depot has no copy of this logic, since it [takes the roots' list](../one-list-of-excursions.md).
The judge lets a later rule move a start only under the same condition. A rule that had gone before the upgrade has no digest.

**Tests.** `a_late_reading_after_an_edit_widens_its_excursion` and `a_late_run_of_another_condition_is_listed_by_itself`.
