# After a restore, `report` said that there had been no excursion

**Found by** an outside test of restores.

**How it showed.** While the roots awaited a depot, its sensor's report had all of its period on record, and no excursion. `excursions export` was empty, and said nothing.

**Cause.** The list of excursions is served during that wait, and did not say that it may lack any.

**Fix.** It names the `awaited` depots. `report` fails if one of them had its sensor, and `excursions` names them.

**Test.** `answers_alone_wait_for_a_depot_that_is_away_until_an_operator_lets_its_coverage_go_back`, for the export.
