# A restart that the root had not heard of misplaced the end of a rule

> **Replaced.** Last present at f9d8a73c. [A rule now starts at the root's cursor, and ends where the depot hears](../rule-times.md).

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
- The rule was replaced, and its end was never moved past the next one's `since`. That has been promised, so it stays, and the two rules now overlap.
  The test is `a_log_that_leaps_ahead_in_an_outage_keeps_a_rule_until_it_was_replaced`.

**Cost.** A field in the offer, one in the catalog, and two numbers in the snapshot for each ended rule. Such a depot is current one round trip to the root later.

## A run that was listed under both rules

**How it showed.** The overlap listed a run that broke both rules twice, with the same name and start, and so paged twice. The fix above caused it, and it was found by reading.

**Fix.** While two rules of one name are both in force in a log, the root lists a run under whichever confirms it first. It follows the other's events without listing
them, and lists that run only if it outlasts the overlap, as after any change of rule. Moving the new rule's start instead would have made its `since` untrue.
Runs with different starts are still listed under each rule, since each is promised.

**Tests.** `a_run_in_a_log_that_leapt_ahead_is_listed_under_only_one_of_a_rule_and_its_replacement` and
`a_run_in_a_log_that_leapt_ahead_is_listed_anew_only_if_it_outlasts_the_change_of_its_rule`.

**Cost.** A field in the snapshot, which is empty except while such a log is being reported.

## A second start in the same outage

**How it showed.** A depot booted fast, had an excursion, and started again after its rule had been deleted. The excursion was never listed. It was found by reading.

**Cause.** The depot vouched for its lead only since its last start.

**Fix.** A leap leaves a stretch with no readings where the log passes from one boot to the next. The depot offers those stretches too. The root takes the leap to be
at the first that has room for all of it, and if none has, takes each to have leapt as far as it could. A start that carried on from the log's end has lost lead, so the
present lead is then no limit. Every doubt keeps the rule for longer, since an excursion too many does less harm than one too few.

**Test.** `a_log_that_leaps_ahead_and_starts_again_in_one_outage_ends_a_rule_when_it_was_deleted`. After two starts, the simulator lets an end move as far as the second.
It counts a gap if the rule then takes in a reading that came after its deletion.

**Cost.** Two times in the offer for each start of the outage, up to 33.

Seeds 77105013 and 77105955 were the simulator's mistake. A depot booted fast within the 1.5 s of a change's notice, and the root rightly ended the old rule after the leap.
`a_log_that_leaps_ahead_within_the_notice_of_a_change_keeps_the_old_rule_until_that_is_over` shows that.

## What cannot be had

A depot cannot tell time that it was off from a leap. In each of these pairs the two depots have the same log and the same lead, and the deletion falls at
different places in that log. So whatever the root does is wrong for one of them.

| One depot | The other | The root takes it to be |
|---|---|---|
| Is off for 1,000 s, starts true, and later restarts at once, 600 s fast | Is off for 400 s, starts 600 s fast, and is later off for 600 s | The other, so the first keeps its rule for 600 s too long |
| Restarts at once, 600 s fast, is later off for 700 s, and starts true | Has a true clock, and is off for 600 s and later for 100 s | The other, or every power cut would keep rules in force. The first loses its rule 600 s early |

The tests are `known_issue_a_rule_outlasts_its_deletion_if_either_of_two_starts_can_have_had_the_fast_clock` and
`known_issue_a_rule_ends_too_early_if_a_fast_clock_is_put_right_while_its_depot_is_off`.
