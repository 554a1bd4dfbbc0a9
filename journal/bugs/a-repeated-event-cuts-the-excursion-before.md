# A change of fleet marked an ended excursion as cut

**Found by** the simulator, in seed 3000517. The next one took it in, at the roots but not at the depot.

**Cause.** A late reading can make the reading that ended one excursion begin the next. A run whose id is taken is joined to what ends at its start. A change of fleet repeats each open run's event, and its id was then taken by itself.

**Fix.** An id counts as taken only by an excursion that ends by that start.

**Test.** That seed's kept plan, which fails without the fix.

**Cost.** None.
