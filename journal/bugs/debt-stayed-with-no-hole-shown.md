# A debt stayed for good, and no hole was shown

**Found by** the simulator, in seed 8601465.

**How it showed.** A depot owed 36 s, and lost its disk. An old hub disk had lost the 8 s before those. `owed` stayed, `hole` was null, and no alarm said why.

**Cause.** A hole was forgotten after the retention, or a week, though a debt waited for it.

**Fix.** It is shown for as long as anything is owed from within or before it.

**What is left.** That debt is still not paid, though the hub has all of the owed log, since a gap is filled only from its start or from totals. Filling a part of one has not been tried.

**Cost.** None.

**Test.** The kept plan `it-never-pays-what-it-owes-8601465.json`, which passes under 24 timings.
