# A relabel read the open month again, which stalled a depot or broke it

**Found by** an outside test of the core.

**How it showed.** With a monthly query that reads `elapsed` and groups by `kind`, one relabel stalled a depot of 24 million readings for 17 s. After a lost disk with no archive, it made a break. A depot's first sensor in a monthly query stalled it for 12 s.

**Cause.** Open totals are carried to a new layout if their predicates are equal. A relabel marks the old number's predicate as apart from the new one. And nothing was carried for windows that the old layout lacked, though none of their sensors had read.

**Fix.** Totals are compared by what they can have folded so far, so a number that has never read makes no difference in either way.

**Cost.** None.

**Test.** `nor_does_a_relabel_to_another_group_or_a_depots_first_sensor_in_a_query`.
