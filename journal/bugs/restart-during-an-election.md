# A depot that restarts during an election is stale too soon

This is still open.

**How it showed.** In seed 1098 a depot was stale 3.8 s after it had confirmed in. It may be only from 6 s.

**Cause.** A rule ended while the depot was off, so its first report stopped at that end. Such a step does not confirm in while a sensor passes for active
only by a reading from before the start, so the hub gave it the greatest age, 51 s. Under one leader `Liveness::confirm` keeps the better of the two confirmations.
But the leader had changed, and the root's `state/report.rs` replaces an earlier leader's confirmation whenever the cursor moves, so that a depot cannot keep a restarted root
from ever judging it. A good confirmation gave way to none. The second report mends that, and may reach the hub before the first has left it. In the seed, the depot restarted again first.
The hub's wait for its copy is not the cause: it passed the report on in 34 ms.

**The fix to try.** Keep an earlier leader's confirmation against a report that does not confirm in, for the first `STALE_AFTER` of a new leader. After that it can prove nothing.
`Standstills::recent` already has when the leader changed. It was not tried, because a root that never knew the old leader's clock would give 503 for longer, and that needs measuring
with real roots. The simulator's `can_judge` knows only the present leader's clock, so it would pass such a fix without judging it. Give it the earlier ones first.

**Tests.** `known_issue_a_depot_that_restarts_during_an_election_is_stale_for_a_moment`. `a_depot_that_restarts_as_a_rule_ends_is_not_stale` is the same story with no election.
