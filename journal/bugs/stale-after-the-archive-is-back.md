# A damaged depot is stale for a while after its archive is back

It is [open](../../docs/known-issues/stuck-or-late/a-damaged-depot-is-stale-for-a-while-after-its-archive-is-back.md), and that file says how it shows. **Found by** the simulator.

**Cause.** Not traced. Its log has several gaps.

**Test.** The kept plans of seeds 848 and 1766.
