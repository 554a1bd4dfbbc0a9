# The root accepted queries, rules and fleets that a depot could not take

**How it showed.** One percentile over a depot of 7,000 sensors was accepted, and that depot never reported again. So it was with
900 rules over 5,000 sensors.

**Cause.** A depot saves its layout in a note of at most 6 MiB, and has other limits on what it evaluates. The root checked none
of them.

**Fix.** After trying a change on a copy of its state, a root compiles the layouts of the heaviest depots, ended rules included.
It refuses the change if one is over 4 MiB or would fail the depot's own checks, unless it was no better before. A founding fleet
is checked too. So are the heaviest of the depots that the change touches, since a query for one small depot got through.

At first a depot's weight left out its predicates, so a long condition on limits that differ for each sensor could make a light depot's layout
too large unseen. Its outline now carries a bound on their bytes, and the weight counts those, its sensors' names and its mappings.

**Tests.** `a_query_or_a_fleet_that_a_depot_could_not_take_is_refused`,
`a_query_for_one_small_depot_is_checked_at_that_depot`, `a_query_for_every_depot_is_checked_at_one_that_only_its_predicates_make_heavy`,
`absurd_requests_are_refused_and_the_root_carries_on`.

**Cost.** Layouts of 4 to 6 MiB, which used to work, can no longer be made or grown. At least 16 more layouts are compiled for
each change.
