# A pause during one digest put off the roots' comparisons for fifty times as long

**Found by** a search for why `a_root_whose_state_differs_under_valid_checksums_rebuilds_by_itself` once waited a minute in vain.

**Cause.** The leader rests for 50 times as long as its last digest took, by the wall clock. A stall of 1.2 s on a busy machine is then a minute with no comparison, and a pause of a minute is nearly an hour.
That would explain the failure, but its logs are gone and it has not come again, so that is not proven.

**The guess that was wrong.** It was thought that a report had overwritten the test's false value before the states were compared. On real processes we let the depots be adopted first, together and one by one,
let the others' digests of that time expire, and had the hub take its sync from the false root. That root rebuilt in all 18 runs.

**Fix.** The rest goes by the quicker of the last two digests.

**Test.** `a_pause_during_one_digest_does_not_put_off_the_next`.
