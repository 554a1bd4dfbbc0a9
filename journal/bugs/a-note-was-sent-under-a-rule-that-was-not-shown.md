# A note was sent under a rule that its author was not shown

**Found by** seed 8701603. A rule was deleted and put again with another condition. A depot on an old image showed the old rule's excursion, and a note on that landed on the new rule's run.

**Cause.** The note took its rule from the list that was being made afresh, and fell back on the rule in force.

**Fix.** It takes it from the listing that was shown.

**Cost.** None.

**Test.** The kept plan, which passes under 24 timings.
