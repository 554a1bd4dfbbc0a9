# An edit of a rule over a backlog stalled every root

**Found by** an outside test of the system's limits.

**How it showed.** A cut-off depot took a logger's memory, and the rule's `for` was edited before it returned. With 12,000 excursions no root answered for 24 s. Posted as history, 3,000 took 28 s, by the cube.

**Cause.** While two versions share a time, ended runs wait in a list for the end of the report. Each restatement took all of its sensor's out and put them back, and so reached over every listed excursion between them. For history, each was also looked up by a pass over that list.

**Fix.** [`EndedRepeats`](../../crates/root/src/state/ended_repeats.rs) finds runs by sensor and time, and a restatement takes only those that it touches. Runs are kept apart by the power of two of their length: with one longest length for all, a
single run of ten days would have put a thousand others in every search.

That changes the order in which untouched runs are listed. No case was found in which it matters, but a command of 0.6.0 still takes them all, so that its log replays to the same state.

**Cost.** None. [The counts](../the-work-of-one-step.md).

**Tests.** `a_backlog_under_two_versions_of_a_rule_costs_no_more_than_its_excursions`, `an_import_under_two_versions_of_a_rule_costs_no_more_than_its_excursions`.
