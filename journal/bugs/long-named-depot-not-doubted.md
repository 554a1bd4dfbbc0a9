# A depot with a long name was not doubted while it was away

**How it showed.** A tester cut off a depot with a name of 21 Cyrillic letters, logged warm readings there, and moved the sensor on. `record` gave no warning, and the report said that the depot had logged nothing.

**Cause.** A path in the archive has only the start and a hash of so long a name. A reader that found no object of that depot in its period could not recover the name, and left the depot out.

**Fix.** An arrival holds its depot's name. The reader takes the name from the fleet, from an arrival, or from one of the depot's objects of another time.

**Tests.** `a_stay_at_a_depot_with_a_long_name_is_a_doubt_though_it_has_stored_nothing` and `such_a_depot_is_named_for_a_period_that_it_has_not_archived`.
