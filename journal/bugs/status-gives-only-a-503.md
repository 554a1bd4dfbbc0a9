# `tiertrack status` gave only a 503 while answers waited

**Found by** a review of restores and upgrades.

**Cause.** It takes its depots from an answer, and stopped there.

**Fix.** It prints the roots, hubs and traffic, and then the 503. It still fails, so that no script takes it for a whole report.

**Test.** `answers_alone_wait_for_a_depot_that_is_away_until_an_operator_lets_its_coverage_go_back`.
