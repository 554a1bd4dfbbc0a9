# An edit of `when` in mid-backlog left an excursion nine hours long

**Found by** a reading of our own guide, which warned of it.

**How it showed.** A backlog paused in a thaw of 50 minutes, and the limit was edited. The thaw was then listed twice: rightly, and as lasting until the live reading.

**Cause.** Only a version with the same condition corrected an earlier one's excursions.

**Fix.** [An ended rule goes on correcting what it listed](../ended-rules-correct.md), which also says what that costs.

**Test.** `the_rest_of_a_backlog_is_listed_and_pages_under_a_rule_whose_condition_has_been_edited`.
