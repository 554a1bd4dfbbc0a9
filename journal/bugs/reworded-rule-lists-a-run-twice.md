# After a rewording and an edit of `for`, a late reading listed one run twice

**Found by** an outside test of the core. It needs no fault.

**Cause.** The roots took two versions to have the same runs only if their texts hashed alike, so one space parted them.

**Fix.** A version gets its digest once, when it is put. It takes over that of the version before if the compiled conditions agree, by the comparison that rewording uses.

**Test.** `a_late_reading_widens_an_excursion_though_its_rule_was_reworded_as_well_as_given_another_for`.

**Cost.** One comparison for each edit.
