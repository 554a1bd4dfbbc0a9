# A windowed percentile made healthy depots stale

**How it showed.** With a 95th percentile for each sensor, every minute, twelve of twelve depots were up to 81 s behind, with no fault and
nothing throttled.

**Cause.** Every empty bucket got an entry of zero when its window ended. Any report with over 4,800 entries passed for history, and a hub
stages one backlog at a time, out of spare budget. An entry also counted as old by its window's start, so a day that had just ended did too.

**Fix.** A percentile's buckets get no zeros, since its row is null without them. Only entries that are late count towards a backlog, by
their window's end: over 4,800 that are a minute late, or over 600 that are an hour late. A report of any age is still staged beyond 262,144
rows and events.

**Tests.** `the_buckets_of_a_percentile_make_no_depot_stale_when_their_window_ends`,
`windows_that_have_just_ended_are_no_backlog_however_many_or_long`.

**Cost.** None. A window's end that really is too large for the budget now throttles its hub, and says so.
