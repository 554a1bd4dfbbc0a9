# A history skipped the archive if its depot was away and had yet to be archived

**Found by** `a_history_has_a_stay_that_began_after_the_backup`, which failed once under load with no points at all.

**Cause,** from reading the code. For a depot that is away, the root asked a hub to read the archive only if that depot's own cursor had been archived.
The test's backup waits for another hub's depot, so it can come before that. A sensor that has just moved to a new depot would meet the same.

**Fix.** A hub is asked once any depot has been archived.

**Test.** That one shows it only when the backup wins the race.
