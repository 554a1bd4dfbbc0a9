# After two years of daily relabels, no rule could be added

**Found by** an outside test of the system's limits.

**How it showed.** 40 sensors were relabelled 730 times, which is 45% of the limit. Every rule after the first was refused as too costly.

**Cause.** Three loops went through a whole stay for each of its numbers: in compiling a rule, in compiling a query that reads `previous`, and in making a depot's tracks.

**Fix.** Each walks a stay once, and looks its numbers up. A query that groups by a label with a new text at each relabel still costs the square, since its layout is that large.

**Cost.** None. [The counts](../the-work-of-one-step.md).

**Test.** `compiling_a_rule_or_a_query_costs_no_more_than_the_relabels`.
