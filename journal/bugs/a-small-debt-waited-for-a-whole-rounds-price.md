# A debt of one entry waited for the price of a thousand

**Found by** seed 45: a depot that was away for 49 s still owed that history after seven minutes.

**Cause.** A hub saves up for a round of windows before it grants one, and a round was priced at 1,000 entries, or 3,000 bytes, whatever was owed. This fleet's ordinary reports filled its limit, so bulk came at 300 bytes a minute.
Our first guess was the plan's restore of the roots, which comes just as the depot is back. The trace shows an offer in every report, and a purse that was still filling.

**Fix.** A depot's offer, which was always zero for windows, now says how many entries it has left. A round is priced at no more than its members offer. As before, the difference follows once it has been paid, so a false offer gains one round.

| Option | Why not |
|---|---|
| Grant at once, and charge afterwards | A hundred hubs would each overdraw by a round just after a national outage |
| Pay a small debt whole, in one round | It needs a second path, and the simulator's small fleets would no longer test payments in parts |

**Test.** The kept plan passed under 12 of 24 timings, and now passes under all. `a_small_debt_does_not_wait_for_the_price_of_a_whole_round`.

**Cost.** Up to two bytes in a depot's report while it owes windows. Nothing more reaches the roots.
