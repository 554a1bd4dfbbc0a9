# The hard workload's depots are stale for minutes under unceasing faults

It is [open](../../docs/known-issues/stuck-or-late/under-unceasing-faults-a-small-fleets-depots-are-stale-for-minutes.md), and that file says how it shows. **Found by** `tiertrack-lab bench chaos`.

**Cause.** Mainly that it [asks for more than the traffic limit](../harsh-chaos.md). The known issue lists what that does not explain.

**Test.** None.
