# A look back read late readings from before a break

**Found by** the simulator, in seed 835300.

**How it showed.** A new rule listed an open excursion from before its depot's break.

**Cause.** `Chains::follow` kept readings in order above the floor, and not late ones. A query's `for` goes back by the same chains.

**Fix.** It does both.

**Test.** `a_new_rule_reads_no_late_reading_from_before_a_break`.
