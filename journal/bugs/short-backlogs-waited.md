# A short backlog made its depot stale with the limit unused

**Found by.** The simulator, in seed 1924.

**How it showed.** A depot was stale for 10 to 20 s over a few hundred entries, with the minute at half of the limit. Behind another depot's long backlog it was stale until that had ended.

**Cause.** Each piece used up what ten seconds had to spare, and a hub finished one backlog before it began the next.

**Fix.** A backlog of up to 1,200 items is paced by the minute alone, and goes between the pieces of a long one. [An earlier try](stale-spells.md#a-short-backlog-waited-for-spare-budget) let a stream of
short ones take other depots' reports, so each depot now has one in a minute.

**Tests.** `a_backlog_of_a_few_pieces_does_not_make_its_depot_stale_under_a_low_limit` and `a_short_backlog_does_not_wait_for_the_end_of_a_long_one`.

**Cost.** Taking up the long one again costs a piece and a sync.

**Left.** 500 events are over half of a minute under a limit of 0.6%. They now go at 70 to 75% of it, and their depot is stale meanwhile with no hub named. Sending them faster would make other
depots stale. The next thing to try is to have a depot send the runs that it finds in portions, as it does a new query's past.
