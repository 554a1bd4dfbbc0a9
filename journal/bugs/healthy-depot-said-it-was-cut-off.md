# A healthy depot said that it was cut off

**Found by** an outside test of a depot's own page, with no fault.

**How it showed.** `is_heard` was false a sixth of the time, and the page said that nobody would be paged.

**Cause.** It demanded that coverage be *known* to be under 10 s old. A root tells a hub what has counted as seldom as every 11 s, and the hub tells the depot with its own next heartbeat.

**Fix.** It goes by what a depot does learn at once: whether its hub answers, and has a root. The age of coverage remains as a backstop, with both heartbeats added.
More frequent word from the root would have cost ingress at every hub.

**Cost.** A depot that is stale only because its hub is throttled finds that out two heartbeats later.

**Tests.** `a_current_depot_always_says_that_it_is_heard` and `one_that_has_lost_its_hub_or_the_roots_soon_says_that_it_is_not`.
