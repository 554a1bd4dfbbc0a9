# After a rule's edit, a late reading listed an ended run again

**Found by** an outside test of excursions. It needs no fault.

**How it showed.** An excursion ended, its rule's `for` was edited, and a late warm reading moved the run's start back by a second. The run then had two uncut excursions.

**Cause.** A run that late readings show was merged only under its own rule's number. Under other rules of its name it was matched by its start, which is what late readings move.

**Fix.** Once a depot has looked back for a rule, such a run widens the uncut excursion, under an earlier rule of the same name, that the same reading ended. The roots and the depot's own list both do so.
A 0.4.0 log is replayed as before, since it may acknowledge the second listing.

| Match by | Outcome |
|---|---|
| The same `when`, and any overlap | Exact, but neither list keeps the condition of a rule that has gone |
| Any overlap | A new, stricter rule's run would vanish into an old excursion, and page nobody |
| The same end | Chosen |

**Test.** `a_late_reading_after_an_edit_widens_its_excursion`. The simulator's judge took an excursion's start and extremes only from readings that its own rule saw. For one that has ended uncut, it now also takes them from the later rules of its name.

**Cost.** If the edit also changed `when`, the old excursion is widened by the new condition.

**What is left.** Late readings that give a run another end still [list that part again](../../docs/known-issues/wrong/late-readings-after-a-rule-edit-can-list-a-part-of-a-run-again.md).
Those that come between a depot's hearing of the edit and the end of its look back are treated as before. That was not tested.
