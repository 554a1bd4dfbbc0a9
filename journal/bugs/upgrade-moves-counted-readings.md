# An upgrade of a root's folder moved readings that had counted

**Found by** an outside test of the operator's tools, in release 0.4.0.

**How it showed.** Under 0.3.0 a sensor was moved while its old depot was cut off, and its readings counted there until that depot heard. After `up` they counted at the new depot, and their note was gone.

**Cause.** The migration applied that change of fleet again, which gave it a `moved_at` at the time of the request. The old depot then passed on all that was dated later.

**Fix.** A replayed move is dated [as any earlier one is](upgrade-forgets-earlier-moves.md), after the newest reading that the old depot had reported.

**Test.** `a_sensor_that_was_moved_and_then_relabelled_gets_the_stays_of_its_move`.

**Cost.** None.
