# An old outage of the roots could make the budget forget the last minute

**How it showed.** A review of [the fix](throttled-below-three-quarters.md) that lets the budget's minute pass while there is no leader found it. No run has shown it.

**Cause.** At most two minutes of an outage are made up at once. A hub that had been cut off since before it could claim the rest later, and that was put down to the
latest election. All that had been spent before that election then passed for old, so ingress could have gone over the limit.

**Fix.** A claim is passed over if it reaches back past an outage that is over a minute old.

**Test.** `what_is_left_of_an_old_standstill_is_not_put_down_to_a_later_one`.

**Cost.** None.
