# A rule that ended during its look back was ended wrongly

**Found by** the simulator, in seeds 809796, 809083 and 1347.

**How it showed.** A break cut its excursion 13 s after the rule's end. A run was listed that only a reading 17 s after the end confirmed. And a run was not listed at all.

**Cause.** The roots cut nothing under a rule until its depot has looked back, and three places forgot that. A break used its own time. A full disk reports an end before it can log it, and the look back went by the log.
And a cut run was dropped as the repeat of a newer rule's, whose start then moved back.

**Fix.** A break cuts no later than the rule's end. The roots note where the depot first said that the rule had ended. A twin whose start may yet move makes no finished run a repeat.
Bounding events by the depot's own cursor failed, since that moves on. A log of 0.4.0 is replayed without these, so that its ids stay.

**Test.** `a_break_during_a_look_back_cuts_a_run_where_its_rule_had_ended`, and `excursions/look_back_tests.rs` in the root.
