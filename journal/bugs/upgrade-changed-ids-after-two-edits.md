# An upgrade changes ids and ends after two edits of a rule

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Under 0.4.0, cut a depot off during a run. Edit the rule to `value > 9`, and 10 s later its `for` to 6 s. Mend the link, end the run, and write a note on each excursion. Stop cleanly, and run the new `up`.
Two excursions become three. `….1` was uncut, 39 s long and noted. It is now cut at 22 s and has no note, which is on `….2`.

**Cause,** by the code. 40959835 added `own >= end` to what is now `goes_on_as_twin`, and it also applies while a log of 0.4.0 is replayed. It shows before 437fe761 too.

**Fix.** That comparison is left out of the replay. So a run that 0.4.0 wrongly took for a repeat stays as that release listed it.

**Test.** `a_replay_of_release_0_4_lists_no_run_for_the_first_of_two_edits_in_an_outage`.

**Still open.** From 0.3.0, with no outage, the same edits make `….1` and `….2` swap ids. That has no control. Listing repeats in the order of the edits did not cure it.
That log has no record of a rule's end, so the second version's run is probably cut only in a later report than the one that ends the third's. `known_issue_an_upgrade_swaps_the_ids_of_a_run_that_outlasted_two_edits` gives the roots two such reports,
and the ids swap. In one report they do not. No real upgrade has been traced. Next to try: have `cut_by_rule` go by `timed_ends`.

In one later run each, `SEED=1` and `SEED=5` showed another difference: [an excursion that 0.3.0 had cut was open again](upgrade-opens-a-cut-excursion.md) after the upgrade.

**Closed in 0.6.0.** A rule that an earlier release ended is past its end as soon as the cursor is past the log time that `timed_ends` has for it, whether or not its depot has heard. So the runs are cut, and listed, in the order of the edits.
The test is now `an_upgrade_keeps_the_ids_of_a_run_that_outlasted_two_edits`.
