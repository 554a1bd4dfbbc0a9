# Restored roots do not await a hub that is newer than all that they have heard

**Found by** seed 817332.

**Cause.** The only hub is down when a second is added, so only the new one holds that change. The restored roots have no `history` of their own. They hear the old hub, know of no other, and turn the new one away.

**Fix to try.** Take signed blocks from a hub that the catalog lacks. The roots would still count readings until it had dialled, since nothing tells them to wait. None was built.

**Test.** The kept plan of that seed.
