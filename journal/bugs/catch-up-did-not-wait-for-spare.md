# The start of a long catch-up made other depots stale

**How it showed.** In seed 20049304 a depot came back from two hours away while the budget was short. Its hub's next report took 9 KB, and seven
other depots went stale while that waited for credit.

**Cause.** Only the steps after the first wait for spare budget. And the heartbeat that answered the depot's opening crossed with the first step, so
the depot took it for leave to send the second.

**Fix.** The first step of a catch-up of over an hour stops at 50 entries. After any step, the depot believes only heartbeats that follow the hub's `Taken`.

**Tests.** `a_long_catch_up_waits_for_spare_budget_from_its_start`.

**Cost.** One more round trip to the root for such a catch-up, and a few bytes on the way down for each step.
