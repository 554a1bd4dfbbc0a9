# Withdrawn excursions stalled every root

**Found by** an outside test of the system's limits.

**How it showed.** A door's history was sent twice, first one reading in five. The second upload withdrew 20,000 excursions, and no root answered for 36 s.

**Cause.** `overlapping` walks outward from a run until it meets an excursion that does not overlap. A withdrawn one could not stop it, so each restatement passed over all of them. So it did over those from before a break, which reading the code showed.

**Fix.** A second index has only the excursions that are not withdrawn, apart by their break. It gives the same results in the same order, so old logs replay as they did.
Cut excursions are still passed over, since each takes a change of fleet or a gap.

**Cost.** About 50 MB more at a million excursions. [The counts](../the-work-of-one-step.md).

**Tests.** `withdrawing_excursions_and_bringing_them_back_costs_no_more_than_their_number`, `excursions_from_before_a_break_are_not_passed_over_for_each_later_one`.
