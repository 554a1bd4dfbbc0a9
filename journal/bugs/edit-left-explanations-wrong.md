# After an edit of `for`, a late defrost explained too little or too much

**Found by** an outside test of alarms.

**How it showed.** A run within a defrost whose readings came after the edit stayed unexplained, and paged. And a thaw that a paused backlog had explained stayed so when the rest disproved that, and paged nobody.

**Cause.** The new version's spells could only shorten an old explanation, and were told only for starts that the new `for` could have listed.

**Fix.** [An ended rule goes on correcting what it listed](../ended-rules-correct.md), which also says what that costs.

**Test.** `readings_come_to_the_same_whether_they_are_on_time_or_late`.
