# A depot that needed a reset waited for absent depots, although its disk was only damaged

**How it showed.** A depot's log was damaged, or had been trimmed past restored roots, while its hub restarted and another of that hub's depots was away.
It was stale until that one came back, and its excursions were not listed. The same befell a lost disk whose hub was cut off just then, or was still away.
The contract allows that wait only if both the disk and the hub's memory are really gone.

**Cause.** The root has only the sum over a cohort. Nobody could say what this depot's part of it was, so it could leave only with all the others.

**Fix** (`remnants.rs`). Once another member has been away for 10 s, it is reset all the same, and its old values stay in the cohort as a remnant. Windows add, so
they need nothing more. In a merged row over `latest` that it shares with an absent depot, hubs leave its new values out, and the row's `coverage` keeps it at
the reset. Such a row is just what it was during the wait. The remnant goes when the last member has left, or when the hub is back and gives its open windows.
We had earlier considered only holding those rows, which would have stopped them for every other depot too.

No fix can do better for those rows. With the hub's memory and the readings gone, only the sum of two depots' values is known, and one of the two is away.

**Tests.** `a_damaged_depot_does_not_wait_for_an_absent_neighbour_though_their_hub_has_restarted`,
`a_disk_that_is_lost_just_as_its_hub_is_cut_off_does_not_wait_for_an_absent_neighbour`, and the two others in `cases/remnants.rs`. The simulation no longer
excuses any wait for a neighbour, even the one that the contract allows.

**Cost.** The roots' state has remnants. A place, a sync, an adoption and a report each have a new field. While a remnant stands, the old cohort keeps its allowance, so the
depot reports more exactly than it need. A hub of release 0.2.0 cannot adopt a depot whose values are being left out, so there it still waits.

**Found in a review,** in 1 of 400 simulated plans. A reset still waited 15 s for a hub that was down, in case it was only between links. If the hub fell silent just as the 12 s for a passing copy
ended, a depot with a path was stale for over 30 s. That wait is now 5 s, so a hub that is away for longer leaves a remnant until it is back. The test is
`a_new_disk_is_current_in_time_though_its_hub_falls_silent_just_as_it_is_due_to_be_reset`.
