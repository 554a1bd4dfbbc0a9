# A depot is slow to catch up with restored roots while hubs keep failing

It is [open](../../docs/known-issues/stuck-or-late/a-depot-is-slow-to-catch-up-with-restored-roots-while-hubs-keep-failing.md), and no fix has been tried.

**Found by** [the outside check](../runs/outside-check-of-0.4.md), in two of five runs with restores.

**Cause.** Not traced.

**Test.** None. Eighteen simulated runs did not show it. They had three hubs, a depot with 20 or 100 more sensors than the rest, a restore from two minutes before, and then a hub killed every 10 or 20 s.
