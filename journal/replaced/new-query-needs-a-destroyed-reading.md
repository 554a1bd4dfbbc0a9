# A new query resets a depot that has lost a covered reading which it needs

**How it showed.** The simulator found it, with seed 99302125. Damage took one covered batch from a segment and its mirror. The depot carried on from its saved totals. A query was then added, and the depot was reset.

**Cause.** One sensor's clock was fast, so a destroyed reading was dated in the new query's first windows. Saved totals stand in only for the queries that there were.

**Still open.** It is [damage to both copies](../bugs/damage-to-both-copies.md), met later. The reading has counted, so it is part of the new window's truth, and its value is nowhere. No true answer for that window is possible.

- Holding just that window would spare the depot's other answers. But a report cannot say that one measure is unknown, and a window may stay unsettled only at a `reset_at`.
- The log's tips have each sensor's last value in a gap. That is all of it only if no sensor read twice there, as in this seed, and real damage is seldom so narrow.

Neither was built. The simulator's check is as it was, so that seed still fails.

**Test.** `known_issue_a_new_query_that_needs_a_destroyed_reading_resets_its_depot`.
