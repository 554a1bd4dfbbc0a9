# After a fix, hubs lent their depots nothing

**How it showed.** A tester saw that a depot's uplink no longer fell in its first minutes. On the hard workload it was 7% higher. No answer was wrong, and no release has it.

**Cause.** [A hub now sets a depot's intervals aside](stopped-depot-holds-up-a-new-rule.md) when a report replaces them. It did that before it had measured how far they had moved, so every depot seemed still.

**Fix.** It measures first.

**Test.** `a_hub_lends_to_depots_whose_values_move`.
