# A late offer moved a rule's end after its depot had reported

**How it showed.** The simulator found it, with seed 99317500. A depot booted an hour fast while its hub was short of credit, and a rule was replaced. An excursion that had ended was listed as cut, an hour later.

**Cause.** Such a depot [offers its log times](log-leaps-past-a-rules-end.md), and reports only when the root has answered. It repeats the offer after 5 s, and any answer would do. Here the answer was to the first
offer, from before the change. The depot reported under the old end, and so left out the run's end. Those reports were still at the hub when the second offer moved the rule's end past it.

**Fix.** Offers have *rounds*, and a new config begins a new round ([`rule_ends.rs`](../../crates/protocol/src/depot/rule_ends.rs)). The depot waits for the answer to its last round. The root acts on
the first offer of each round, and on none of an earlier one. Waiting for the very last offer would not do: on a link that takes over 5 s, there is always a later one.

**Tests.** `a_rules_end_is_not_moved_by_an_offer_that_comes_after_its_depot_has_reported` and `a_rules_end_is_moved_only_by_the_first_offer_of_a_round`.

**Cost.** A number in the offer, and two for each depot in the snapshot. A depot whose config changes while it waits is stale for one more round trip.

## What is left

An offer proves a least lead, which is too little by its time on the way up, and a greatest, which is too much by the time that the root's clock took on the way down. The root moves an end only as
far as the least. So an offer that is slow ends the rule early by as much, and an excursion that is confirmed in those seconds is not listed under it.

Neither node can tell which way a link is slow. Going by the greatest lead would instead keep a rule after its end, and list what is no excursion. The root could leave out a wait for credit, but not a slow link,
and that has not been done.

`known_issue_a_rule_ends_early_in_a_log_that_leapt_ahead_if_word_of_that_is_slow` shows it.
