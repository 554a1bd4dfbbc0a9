# The test of a root whose state differs raced an adoption

**Found by** two full runs of the tests. `a_root_whose_state_differs_under_valid_checksums_rebuilds_by_itself` waited in vain for the rebuild.

**Cause.** The test was wrong. It restores the roots, and changes an interval in one root's snapshot. That interval is of a cohort from before the restore. If each of its depots is adopted with values
of its own, what is left of the interval is dropped. In the failing run both were, 0.7 s before the first comparison. The root replayed that, the states no longer differed, and there was rightly nothing to rebuild.

**What misled us.** That was the first guess, and 18 runs on real processes seemed to refute it. In each, the last depot took the rest of the cohort with it, false value and all. So we blamed [a pause](pause-puts-off-comparisons.md).
Then the test failed again, and its hub's log showed two adoptions 0.16 s apart. With such an adoption forced, the root rebuilt in none of 3 runs. With the hub stopped, it did in all 3.

**Fix.** The test stops the hubs first. It demands all that it did.
