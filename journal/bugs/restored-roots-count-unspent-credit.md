# Restored roots counted credit that a hub had never spent

**Found by** the simulator's seed 99304567, once [notes were entered in the history](restore-drops-notes.md).

**How it showed.** In a fleet of one hub, a depot was stale 30 s after a restore. The hub waited 6 s for each report's credit, though ingress stayed under 74% of the limit.

**What exposed it.** The hub now hands back 17 signed blocks of history, where it handed back one. It asks for 3,714 bytes, where it asked for 551. That is 13% of its minute, and takes the budget to its end.

**Cause.** The minute that restored roots inherit includes hubs' unspent credit, and [each hub's word of what it had left is meant to come off it](throttled-below-three-quarters.md).
That is skipped if these roots have written off a link of that hub, since its word is then about that link. But a link that was open in the backup was written off too, for no bytes.
So no hub that was up at the backup had its credit taken off. Here that was 2 to 3% of the limit. The unit test of the refund calls it directly, and so passed.

**Fix.** A link that was granted nothing is not written off. The seed's ingress now reaches 76%.

**What is left.** The budget still runs out in that seed, so depots may wait, under `throttled`. Each note since the backup costs about 200 bytes of the minute after a restore.
The margin over three quarters is thin there, since room is also kept for dials that nobody counted.

**Cost.** Restored roots grant that much more in their first minute. No other kept plan changed its outcome, and seeds 0 to 119 pass before and after.

**Test.** The kept plan `a-depot-with-a-path-is-stale-99304567.json` fails without the fix, and passes under 20 timings with it.
