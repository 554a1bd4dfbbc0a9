# After `for` was raised, late readings corrected nothing shorter than that

**Found by** two outside tests, of alarms and of the clients' record.

**How it showed.** A run was listed at 9 °C and noted. `for` was raised past its length, and late readings showed 25 °C and an earlier end. The record kept the old figures as exact, and nobody was paged.

**Cause.** A stretch was restated only if the runs that last the new `for` had changed.

**Fix.** [An ended rule goes on correcting what it listed](../ended-rules-correct.md), which also says what that costs.

**Test.** `late_readings_correct_an_excursion_that_is_too_short_for_every_later_version`.
