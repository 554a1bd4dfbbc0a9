# A very large fleet is slow to start, and moves depots for nothing

It is [open](../../docs/known-issues/stuck-or-late/a-very-large-fleet-is-slow-to-start-and-moves-depots-for-nothing.md), and that file says how it shows. **Found by** `tiertrack-lab scale`.

**Cause.** Not settled. [Those runs](../runs/national.md) nearly filled their one machine.

**Test.** None.
