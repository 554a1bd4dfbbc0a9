# What a displaced depot had logged never counted, and was not archived

**How it showed.** A copy was switched on for 15 s while the real depot's uplink was down. Of 520 acknowledged readings 220 counted, and
an excursion was never listed. What had counted but was not yet archived stayed out of the archive, as it did after any reset.

**Cause.** The copy's reports covered the log times of the outage, so the real log was under the next floor. And a disk could not show
which of its readings had counted before a reset.

**Fix.** The real disk [settles](one-floor-for-a-depot.md) like any other, and logs those readings again. Its settlement says how much of each
era it holds. The archive reads each era as that era counted, and first sends again what the copy had passed over as lost.

What a copy counts becomes part of the floors, which took [a later fix](../bugs/readings-between-a-copys.md). A depot that is merely out of reach is not reset until the other process has asked for
12 s. And a depot that was outrun by a copy which logged nothing is no longer taken for the copy itself, and kept out for an hour.

**Tests.** `a_copy_that_is_on_for_a_moment_resets_nothing`, `a_depot_that_restarts_while_a_copy_has_its_place_gets_it_back_once_the_copy_is_off` and
`all_that_a_displaced_depot_logged_counts_and_is_archived_when_it_returns`. At rest, the simulator demands in the archive every
reading that counts and is on the disk.

**Cost.** A new disk is current up to 17 s later, unless its hub saw the old process stop just before. A few pieces are stored twice. The log is not trimmed until the archive has passed the reset, unless the disk is full.
