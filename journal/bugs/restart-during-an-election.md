# A depot that restarts during an election is stale too soon

**How it showed.** In seed 1098 a depot was stale 3.8 s after it had confirmed in. It may be only from 6 s.

**Cause.** A rule ended while the depot was off, so its first report stopped at that end. Such a step does not confirm in while a sensor passes for active
only by a reading from before the start, so the hub gave it the greatest age, 51 s. Under one leader `Liveness::confirm` keeps the better of the two confirmations.
But the leader had changed, and the root's `state/report.rs` replaced an earlier leader's confirmation whenever the cursor moved, so that a depot could not keep a restarted root
from ever judging it. A good confirmation gave way to none. The second report mends that, and may reach the hub before the first has left it. In the seed, the depot restarted again first.
The hub's wait for its copy is not the cause: it passed the report on in 34 ms.

**Fix.** A report that does not confirm in now leaves the last confirmation alone. The state also keeps when that was made, on its own clock, and `can_judge` stops waiting once it has lapsed by that.
So a lying depot holds a restarted root at 503 for no longer than a dead one does. The first idea was to keep the old confirmation for a new leader's first 10 s. That would have been one more rule about elections, where a fact was missing.

The simulator's roots knew only the present leader's clock, so it judged nothing just after an election, and would have passed this fix unseen. Each now keeps the clocks that it has heard, as real roots do.

**Tests.** `a_depot_that_restarts_during_an_election_is_not_stale`. `a_depot_that_restarts_as_a_rule_ends_is_not_stale` is the same story with no election.
