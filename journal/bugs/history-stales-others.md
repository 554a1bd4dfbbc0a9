# One depot's history made the others stale

**How it showed.** Ten days of 20 doors left the other depots a minute behind, and one request with 80,000 excursions left all of them stale
for good. Three gateways that replayed an hour a second made the others stale too.

**Cause.** Only entries were staged, and only if one report had over 600 old ones. Everything else went in the hub's own report, which took
all the credit.

**Fix.** Events are staged with the entries. The root applies them in the command that moves the cursor, ahead of any later ones. A depot
also keeps an account of what is over an hour late: two entries a second may go in ordinary reports, after a burst of 600, and the rest is
staged. Amending the same windows again is free, so a sensor whose clock is slow is not taken for history. A hub stages any report that is a
backlog by itself, whether or not the depot says so. A piece is now an eighth of the hub's share of a minute, since under a tight limit one
of 4 KB took all that was left.

**Tests.** `a_backlog_makes_no_other_depot_stale_under_a_limit_that_is_a_few_pieces_a_minute`,
`a_history_of_excursions_makes_no_other_depot_stale`, `history_that_comes_in_small_batches_makes_no_other_depot_stale`.

**Cost.** Pieces and the roots' state have a field for events. An excursion in a history is listed later, since it waits for spare budget,
and so are that depot's live ones behind it.
