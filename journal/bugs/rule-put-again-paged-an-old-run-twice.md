# A rule that was put again listed and paged an old run twice

**Found by** a reading of our own journal.

**How it showed.** A rule was deleted and put again in the same words. A late reading moved an old run's start, and that run was listed and paged a second time.

**Cause.** Nothing had corrected the old excursion meanwhile, so the new version could not trust it.

**Fix.** [An ended rule goes on correcting what it listed](../ended-rules-correct.md), which also says what that costs.

**Test.** `a_rule_that_is_put_again_lists_no_old_run_twice`.
