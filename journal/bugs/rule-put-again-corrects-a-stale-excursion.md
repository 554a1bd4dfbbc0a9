# A rule that was put again corrected a part of an excursion that had gone out of date

**Found by** [the outside check](../runs/outside-check-of-edits-and-outages.md), as a start that no reading had.

**Cause.** A rule corrects the excursions of earlier versions that have its condition, and a restatement takes the list to be true beyond its own stretch. But no version had followed the late readings that came while the rule was deleted.
So the old excursion was trimmed at the stretch's edge, or shrank to one part. In the test, the last 30 s of a warm minute left the list.

**Fix.** Only a version that directly replaces another shares its digest. After a deletion, or after another condition, the old excursions stay as they were, and what the new rule finds is listed beside them.

**Not chosen.** To leave untrimmed what an earlier version listed mends the start, and still loses the other parts. To restate all of the old excursion needs the depot to know the roots' list.

**Test.** `a_rule_that_is_deleted_and_put_again_leaves_its_old_excursion_as_it_was`.

**Cost.** A late reading that lengthens such a run lists it again, and that pages.
