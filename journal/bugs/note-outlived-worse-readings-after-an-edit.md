# After an edit, a depot's note outlived readings that made the run worse

**Found by** an outside test of alarms.

**How it showed.** A run at 9 °C was over, and its rule was edited. At the cut-off depot staff noted it, and late readings then showed 25 °C. The roots counted the note.

**Cause.** A depot marks a note as out of date when its own list changes, and that followed only the version in force.

**Fix.** [An ended rule goes on correcting what it listed](../ended-rules-correct.md), which also says what that costs.

**Test.** `a_depot_that_is_cut_off_corrects_an_ended_rules_excursion`.
