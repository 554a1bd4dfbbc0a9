# A restart that the root had not heard of misplaced the end of a rule

**How it showed.** A depot that was cut off booted ten minutes fast and had an excursion. Its rule was then deleted, and the excursion was never listed.
A depot whose log was ahead, and which was switched off for five minutes, kept a deleted rule for five minutes too long.

**Cause.** The root places a rule's end in each log by the lead that it last heard. A start changes that lead.

**Fix.** If a rule ends in its uncovered log, and either that end or the log is over 5 s ahead, a depot that has just started first offers the root its log times.
The root moves the end, and the depot is welcomed again. Delay makes the depot's measure of its lead too great and the root's too small, so an end moves only
if it is outside both, and never with true clocks. It never moves into covered time.

**Tests.** `a_log_that_leaps_ahead_in_an_outage_ends_a_rule_when_it_was_deleted` and `a_log_that_is_ahead_and_switched_off_does_not_keep_a_rule_that_has_ended`.
The simulator checks each move against the log time that the depot really had, and `rules_may_change_at_any_point_of_an_outage_with_wrong_boots` draws such histories.

At first a clock that was set forward after the start, as an empty depot's is, was taken to have had its lead all along. Seed 77101013 showed that, and so does
`a_lead_that_a_new_disk_took_on_later_does_not_move_the_end_of_a_rule`.

Three more faults were found by a review of the fix. Each has a test in `root/state/offers.rs`.

- The lead is measured later than the change. If a slow root had been corrected in between, the end moved back too far, and excursions were lost.
- The root's own measure went by its horizon, which stays ahead for good once its clock has been fast. From then on no end was moved forward.
  For both, the root now notes how its clocks stood when the rule ended. Time without a leader looks like a step, so an end may be left that much too late.
- Any hub could offer log times for any depot, and so keep a deleted rule in force there. They are now heard only from a hub that the depot is placed at.

A tester found two more ways to lose the excursion.

- The root booted fast after the deletion, which put its horizon ahead too. It now goes by its present time, less any step back since. The test is `a_rules_end_is_moved_on_though_the_root_has_been_fast_since`.
- The rule was replaced, and its end was never moved past the next one's `since`. That has been promised, so it stays, and the two rules now overlap. A run that breaks both is listed
  under each, which is a known issue, and is better than a run that is never listed. The test is `a_log_that_leaps_ahead_in_an_outage_keeps_a_rule_until_it_was_replaced`.

**Cost.** A field in the offer, one in the catalog, and two numbers in the snapshot for each ended rule. Such a depot is current one round trip to the root later.

**What is left.** A depot that starts twice in one outage, with the deletion in between. Take one whose first start had the fast clock, and one that was
really off for that long and whose second start had it. If the first was off for as much longer before its second start, the two have the same log and the same lead,
and the deletion falls at different places in it. So no rule is right for both, and the end stays where true clocks would put it.
