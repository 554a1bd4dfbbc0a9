# A depot's key passed on false readings of any sensor that was once there

**Found by** a review of SECURITY.md, which stated it with no known issue.

**How it showed.** In the simulator a depot passes on a reading that is dated an hour after its sensor left, and it counted at the new depot.

**Cause.** An honest depot passes on what it took before it heard of a move, which may be any time later. The new depot took that on trust.

**Fix.** The roots keep the time at which each release was reported, and send it with each parcel that they deliver. A reading that is dated over ten minutes later is pending at the new depot as `suspect`.
Earlier ones were the old depot's to take, and cannot be told from true ones.

**Why it is not refused.** An old image that is cut off can take true readings of that sensor for days. Those now need an operator, which is the cost. It also costs about 10 bytes of state for each release.

**Test.** `a_reading_that_is_passed_on_counts_only_if_its_old_depot_could_have_taken_it`.
