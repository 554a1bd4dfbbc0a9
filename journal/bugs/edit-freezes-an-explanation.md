# After an edit of its rule, a refuted defrost still explained an excursion

**Found by** an outside test of the core. It needs no fault.

**How it showed.** A defrost controller that uploads hourly had ended on "on", so a warm freezer was explained for now. The rule's `for` was edited. The next upload showed that the defrost had long been over, and nobody was paged.

**Cause.** A depot stops following a rule at its end. The new version's news of the spell did reach the roots, which applied it only to that version's excursions.

**Fix.** Such news also shortens the explanations under the ended versions of the same name, at the roots and in the depot's list. It never lengthens one. If the edit changed `unless`, that can page for an excursion which the old terms explained.
A rule that is deleted, or loses its `unless`, has nobody left to follow its spells, so its explanations stand.

**Test.** `readings_that_refute_an_explanation_page_though_its_rule_has_been_edited`.

**Cost.** A look through the listed rules for each such event.
