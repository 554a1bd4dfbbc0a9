# A backlog during an edit of `for` listed runs twice, and lost peaks

**Found by** an outside test of the clients' record.

**How it showed.** Forty excursions got late readings while `for` went from 8 to 7 minutes. Twelve were listed twice, and four kept 12 °C for 25.

**Cause.** The old version stopped when the depot heard. The new one could correct its excursions only from its `since`, 1.5 s later.

**Fix.** [An ended rule goes on correcting what it listed](../ended-rules-correct.md), which also says what that costs.

**Test.** `a_reading_that_comes_just_after_an_edit_corrects_its_excursion`.
