# After `for` was raised, a split dropped most of an excursion

**Found by** an outside test of alarms.

**How it showed.** A thaw of 61 minutes was listed under 30m, and `for` went to 1h. One late cold reading at its third minute left two minutes in the record. The other 58 were in no excursion.

**Cause.** A run that was too short for the new version was kept only if it had the old excursion's first reading.

**Fix.** [An ended rule goes on correcting what it listed](../ended-rules-correct.md), which also says what that costs.

**Test.** `late_readings_correct_an_excursion_that_is_too_short_for_every_later_version`.
