# A `too_late` that stood hid the next missed breach

**Found by** an outside test of alarms.

**How it showed.** One region's late upload raised `too_late`. Another's, at 25 °C, paged nobody for the hour that it stood.

**Cause.** More late readings only widened the alarm, so that a gateway's thousand batches would not page a thousand times.

**Fix.** The rows that such readings belong to are worked out again. A breach in one pages, unless it overlaps or adjoins one that was found for that row before.
Paging for each new row, breach or not, was not taken: a thousand batch loggers would page a thousand times an hour.

Every other alarm was read for the same mistake. `waiting` now pages for another awaited node, and `pending` when its count has doubled or its depot is retired. For `only_late` and `unlisted` the roots are told of no second cause, and
`root_fault` has only a text that changes by itself. Those three still page once. So does `too_late` for tumbling windows that are no longer kept, unless the readings prove a breach by themselves.

**Cost.** While the alarm stands, late entries cost about twice as much to apply.

**Test.** `under_a_too_late_that_stands_another_breach_pages_and_more_of_the_same_does_not` and `another_awaited_depot_is_news_and_so_are_twice_as_many_pending_readings`.
