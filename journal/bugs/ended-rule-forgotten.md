# An ended rule was forgotten before a depot had reported under it

**How it showed.** A depot that was cut off had an excursion. It was never listed if its rule ended while the depot was out of the fleet, or if
1,000 more rules ended before the depot was back.

**Cause.** An ended rule stays in every layout until each depot has reported to its end. So that such rules could not pile up, depots that had left the fleet
were not waited for, and the oldest were dropped beyond 1,000.

**Fix.** A rule that only such depots have yet to report under is kept for them alone, and leaves every other layout. None is dropped. Instead, no new
rule is taken while over 1,000 wait for a depot in the fleet. The refusal names the depot. Retiring it ends the refusal, and now loses nothing.

**Tests.** `a_rule_that_ends_while_a_depot_is_out_of_the_fleet_is_kept_for_it`, `a_thousand_changes_of_rule_drop_no_excursion_of_an_offline_depot` and
`a_rule_is_refused_rather_than_make_a_depot_lose_an_ended_one`. The simulator now excuses only a rule that was made and ended while the depot was out of the fleet.

**Cost.** A field in the catalog. The rules that were in force when a depot was retired stay in the catalog for good, unless it comes back. A depot that stays
offline through 1,000 changes of rule stops further ones, though rules can still be deleted.
