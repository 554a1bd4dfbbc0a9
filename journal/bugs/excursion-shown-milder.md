# Excursions were shown as milder than they were, and a draft as cheaper

A tester found the first three.

| How it showed | Cause | Fix |
|---|---|---|
| Under `value < 2 AND value > -50`, a unit that fell to -15 was "1.9 at worst", in the alert, the page and the command line | A range has no limit, and the highest value was then taken for the worst | With no limit, both extremes are shown |
| The page's History kept an open excursion's old value, under "Live" | It was fetched again only when the counts changed | It is also fetched every 10 s |
| The editor gave a sliding query the cost of one that does not slide | It left `over` out of the estimate | It sends it |
| It gave no cost if a bound of 0 was typed last. Writing the test showed that | An empty bound made the same draft | It asks again whenever the bound changes |
| Under `value < 2 OR value > 8`, a run that began at 8.1 and jumped to -15 was "8.1 at worst". A tester of the first fix found it | Its limit is fixed when it is listed | Both extremes are shown if they lie on both sides of the limit |

**Tests.** `an_excursion_that_has_been_past_both_limits_of_its_rule_shows_both_extremes`, `the_history_follows_an_open_excursion_and_shows_both_extremes_if_its_rule_has_no_limit` and `the_cost_of_a_draft_is_that_of_the_query_that_would_be_saved`.

**Cost.** Under such a rule, an alert's `value` is no longer one number.
