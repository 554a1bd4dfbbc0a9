# After an edit, a plain upload left an excursion `imported`

**Found by** an outside test of alarms.

**How it showed.** History listed a run at 9 °C, and `for` was edited. A plain batch raised its maximum to 25. It stayed imported, and paged nobody.

**Cause.** The flag was looked at only for the event's own version, and that was the new one.

**Fix.** [An ended rule goes on correcting what it listed](../ended-rules-correct.md), which also says what that costs.

**Test.** `a_plain_reading_ends_an_import_under_a_rule_that_has_been_edited`.
