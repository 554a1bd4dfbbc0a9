# A reading from before a break was archived under a later fleet

**Found by** seed 820595.

**How it showed.** An old image broke after its hub had lost its disk. One of its readings was archived under fleet 1, and had been logged under 0.

**Cause.** After a break, a legend speaks only for later log times. A piece from before those, with no readings, was given the legend's first fleet all the same. The next piece went on from that.

**Fix.** Such a piece names only the fleets that its own records and the piece before it show. The first guess was that the depot's legend was wrong. It was only short.

**Test.** That seed's plan.
