# An archive that was begun again between two writes got no fleet

**Found by** an outside test of the operator's tools.

**How it showed.** The archive was lost, and its id made again within a minute. Readings were stored there, but no labels or moves for about an hour.

**Cause.** A hub looked for the fleet only after a start, a failure or a merge, and any one object satisfied it.

**Fix.** It looks after every write, for the versions that it has just stored log of. If one is missing, the roots have all changes and moves stored again. That also mends a lost newest change.

**Cost.** A listing for each write, which is 57,600 a day for 40 hubs, or $9 a month at S3's list prices.

**Test.** `changes_of_fleet_that_vanish_between_two_writes_are_stored_again`.
