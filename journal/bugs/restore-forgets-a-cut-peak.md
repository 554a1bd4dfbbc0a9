# A restore forgets a cut excursion's peak

**Found by** a review of restores and upgrades, on real processes.

**Steps.** Back up. A unit reads 9, and then 30 until the roots show that. Relabel it so that its run is cut. Restore. `max` is 9.
So it was on 0.4.0, but there the depot kept 30. It now takes the roots' 9.

**Cause.** The roots hear of extremes every 30 s, and cut a run when its sensor's retirement is shown. The depot sent nothing for the time between, and dropped any later event. So a move or a relabel lost up to 30 s of extremes with no restore too.
After one, the dropped event had taken the place of the earlier checkpoints' in the same report.

**Fix.** The report that shows a retirement has the extremes of each run that it ends. A later event in that report is sent for its extremes alone.

**Cost.** One event for each excursion that is open at a retirement.

**Test.** `an_excursion_that_a_change_of_fleet_cuts_keeps_its_peak_and_so_does_a_restore`.
