# A hub did not learn that it had become a depot's home

**Found by** the simulator, in seed 3006343. It never fetched that depot's earlier log.

**Cause.** The fleet changed while the depot was moving there. Its place named the old home, and only a hub that has adopted a depot was told of a new one.

**Fix.** That hub is told after each sync, as it is of a new address.

**Test.** That seed's kept plan, which fails without the fix.

**Cost.** A short message after those syncs.
