# A depot's column that was renamed into the sensors' file gave an owner the former's past

**Found by** an outside test of records and tokens, in release 0.6.0.

**How it showed.** A depot had passed from bolt to acme. Its `owner` became `customer` in `sensors.csv`. The roots and the depot showed acme what was read for bolt. The archive did not, so `ask` and the answers disagreed.

**Cause.** The guard compared a sensor's own old labels for a sensor's column, and its depot's for a depot's. The archive had a third copy of that decision.

**Fix.** [One test](../new-columns.md) looks at all that a number has had, in either file. The archive's guard now refuses only a text that the number never had, which is what release 0.4.0 could give it.

**Test.** The third story of `owners::the_judge_finds_each_leak_of_release_0_6`, and `a_depots_row_alone_relabels_the_sensors_that_it_takes_from_another_owner`.

**Cost.** None.
