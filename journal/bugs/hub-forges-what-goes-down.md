# A hub's key could give a depot false tokens, sensors, orders and readings

**Found by** reading the code, and listed since release 0.2.0.

**How it showed.** In the simulator, a hub welcomed another hub's depot on an idle link, with an administrator's token of its own, and the depot took it. One that made up a sensor and a restore had
the depot held, even after the key was revoked. A hub could also retire a depot, give it a false list of revocations, discard its pending readings, and pass it readings that counted.

**Cause.** A depot could not tell what the roots had said from what its hub had. The digest of a config is a sum of 64-bit hashes that anybody can match.

**Fix.** [The roots sign all of those](../roots-sign-what-goes-down.md), and a depot takes no older word than it has. That replaced `suspicion.rs`, which believed any welcome that went on coming for 10 s, or for two minutes.

**Cost.** It is in that entry.

**Tests.** All in `sim/src/hostile/forged_words.rs`, `a_hub_that_makes_up_sensors_and_a_restore_has_no_depot_held` and `a_hub_cannot_give_a_token_to_a_depot_that_stands_by_there`.

**What else turned up.** The new messages drew the made-up attacks anew, and one then left a depot stale for good: its hub had dated a reading a year ahead in the copy that it was rebuilt from, so no hub would take its reports.
A depot now hangs up on a copy that has a reading which no root would admit.
