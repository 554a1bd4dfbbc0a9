# A restore forgets a cut excursion's peak

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up. A unit reads 9, and then 30 until the roots show that. Relabel it so that its run is cut. Restore. `max` is 9.
So it was on 0.4.0, but there the depot kept 30. It now takes the roots' 9.

**Likely cause.** The report that follows has only the event that confirmed the run.

**Fix to try.** Send the extremes of each run that a change of fleet ends within a report.

**Still open.** It was found too close to the release of 0.5.0 for that fix to be tried safely.
