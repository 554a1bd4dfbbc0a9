# Minutes were over the limit by bytes that nobody counted

**How it showed.** Seed 8101363 passed a limit of 8,640 bytes by 15, with two hubs retired and no fault. Seed 7300246 passed 28,800 by 100, with a lone hub that restarted twice in a burst.
[A shrunken fleet](shrunken-fleet-passes-the-limit.md) passed it under repeated faults.

| Cause | Fix |
|---|---|
| A retired hub that is left running dials every 20 s. That was taken to fit the margin of 3%, but is 15% of a lone hub's minute | Each visit is entered in the minute, and [room is kept for the next](../../crates/root/src/state/budget/visitors.rs) |
| A hub with no root races two dials, and each was checked against the whole dial bucket. If both got through, the bucket was overdrawn by up to half a handshake, and stopped at zero | When one connects, any other that the bucket cannot pay for is closed |
| Restored roots forgot those hubs, and never heard of their latest visits | They keep the list, and room for one visit of each |

**A wrong guess.** The second seed was first put down to the 500 bytes with which a new link answers its first sync, and so to a floor. Its trace has three handshakes from a bucket that held two and a half.
We made the dial bucket pay for those 500 too, and took that out again: a hub then could not afford its next root, and two links' worth fit the margin.

**Tests.** Both plans are in `crates/sim/plans/fixed`. The two cases `a_shrunken_fleet_keeps_to_the_limit_though_…` were expected failures before.

**Left.** A revoked hub is not counted, since its key could then use up the limit.
