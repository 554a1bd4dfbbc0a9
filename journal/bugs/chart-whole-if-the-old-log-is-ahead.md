# A moved sensor's chart passed for whole if its old depot's log was ahead

**Found by** a tester who recorded what clients sent under random faults.

**How it showed.** A depot had once started an hour fast. It was cut off, a fridge there was warm, and the fridge was moved. Its chart had no warm reading, and was not `incomplete`.

**Cause.** The hub compared how far a log is archived, which is a log time, with the true times of the period. Reports and records already went by the archive's dates.

**Fix.** The hub goes by those dates too, for the present depot and for a former one that has not released the sensor. The root's own test still compares a log time, but it can only add a doubt.

**Cost.** None.

**Test.** `nor_does_it_vouch_for_a_stay_that_its_depot_has_not_released`.
