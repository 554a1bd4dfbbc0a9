# After a restore and a break, a depot took its own log for another disk's

**Found by** the simulator, in seed 801599. It showed a second `reset_at`.

**Cause.** A gap shows that log which is fetched was this disk's. The break had turned that gap into a listed loss.

**Fix.** A listed loss shows that too, as it does for strays.

**Test.** That seed's kept plan, which fails without the fix.

**Cost.** None.
