# A depot that hung stayed ready

**Found by** a review of the design, and then shown by an outside test of the system's limits.

**How it showed.** On a frozen disk a depot took no reading for 90 s and logged nothing, and `/-/ready` gave 200.

**Cause.** Readiness read flags that only the stuck thread clears.

**Fix.** [The supervisor](../a-supervisor-for-every-daemon.md).

**Cost.** A node is not ready during any one step of over 10 s.

**Tests.** `a_depot_that_is_stuck_is_not_ready_and_says_where`, `a_depot_that_stays_stuck_starts_again_with_twice_the_patience`, `a_loop_that_stops_is_not_ready_and_starts_again_unless_it_waits_for_a_disk`.
