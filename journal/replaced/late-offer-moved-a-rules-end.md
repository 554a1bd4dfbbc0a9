# A late offer moved a rule's end after its depot had reported

> **Replaced.** Last present at f9d8a73c. [A rule now starts at the root's cursor, and ends where the depot hears](../rule-times.md).

**How it showed.** The simulator found it, with seed 99317500. A depot booted an hour fast while its hub was short of credit, and a rule was replaced. An excursion that had ended was listed as cut, an hour later.

**Cause.** Such a depot [offers its log times](log-leaps-past-a-rules-end.md), and reports only when the root has answered. It repeats the offer after 5 s, and any answer would do. Here the answer was to the first
offer, from before the change. The depot reported under the old end, and so left out the run's end. Those reports were still at the hub when the second offer moved the rule's end past it.

**Fix.** Offers have *rounds*, and a new config begins a new round (`rule_ends.rs`). The depot waits for the answer to its last round. The root acts on
the first offer of each round, and on none of an earlier one. Waiting for the very last offer would not do: on a link that takes over 5 s, there is always a later one.

**Tests.** `a_rules_end_is_not_moved_by_an_offer_that_comes_after_its_depot_has_reported` and `a_rules_end_is_moved_only_by_the_first_offer_of_a_round`.

**Cost.** A number in the offer, and two for each depot in the snapshot. A depot whose config changes while it waits is stale for one more round trip.

## A slow offer ended a rule early

**How it showed.** By reading. An excursion that was confirmed just before its rule was deleted was not listed, if the offer was slow or waited for credit.

**Cause.** An offer proves a least lead, which is too little by its time on the way up, and a greatest, which is too much by the time that the root's clock took on the way down. The root moved an end only as
far as the least.

**Fix.** The least lead still decides whether an end is too early, so none moves with true clocks. If it is, it now moves as far as the greatest. That is the better measure: hub and depot each go by the quickest
word of the time that their link has brought, and no wait for credit alters it. It never moves past the log time of the offer.

**Test.** `a_rule_ends_on_time_in_a_log_that_leapt_ahead_though_word_of_that_is_slow`.

**Cost.** Where every word of the time has been slow, the rule now ends late by that delay. An excursion too many does less harm than one too few.

## What is left

Neither node can tell which way a link is slow. A lead of 10 s whose offer takes 4 s looks just like a lead of 6 s at a depot that heard the time 4 s late, so any choice is wrong for one of them.
`known_issue_a_rule_ends_late_in_a_log_that_leapt_ahead_if_the_time_is_slow_to_reach_it` shows the one that is wronged now.

If the offer takes longer than the lead, the other depot has a true clock. Its rules must end on time, so nothing moves, and the first one's rule ends early by its lead.
`known_issue_a_rule_ends_early_if_word_of_a_leap_takes_longer_than_the_leap` shows it.

A tester found that a small lead needs no slow link. A depot makes no offer unless its log is over 5 s ahead, so with leads of 2, 3 and 4 s the excursions of the rule's last 2, 3 and 4 s were never listed.
With 6 s or more none was missed. The offers did not cause this: without them a lead of any size did the same. `known_issue_a_rule_ends_early_by_a_small_leap_however_quick_the_link` shows it.
A lower threshold would narrow it, and was not tried. The 5 s allow for a slow link, on which a true clock seems to lead. With less, such depots would make offers too, and be stale for one more round trip.
