# Damage to a late reading made a break, though hubs had it

**Found by** the simulator, in seed 812530. The depot gave up 0.1 s after its welcome, and had fetched nothing.

**Cause.** A sensor's `previous` may be a late reading, which is logged after the reading that it precedes. The search for it called the earlier log time gone. No gap was there, so there was nothing to fetch, and that passed for a hole.

**Fix.** The search names the gap that has the late readings.

**Test.** That seed's kept plan, which fails without the fix.

**Cost.** None.
