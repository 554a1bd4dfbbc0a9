# A change of `GROUP BY` cleared an alarm with no current data

**How it showed.** A tester added a column to a query's `GROUP BY` while a depot with a warm unit was offline. The alarm cleared, and none took its place.

**Cause.** The old group had no row any more, which was taken for the retirement of its sensors.

**Fix.** An alarm with other columns than its query goes by the new groups that agree with it in the columns that both have. It stands until each is well, or has an alarm of its own.

**Test.** `a_new_group_by_clears_an_alarm_only_on_current_data`.

**Cost.** If the two share no column, any stale group keeps it standing.

**So did a relabel,** as a tester of the fix found. A group that the fleet had left with no sensors lost its alarm, though its depot was offline and its row still showed the breach. The alarm now stands until
that depot has reported under the new labels. So does that of a sensor which is retired at such a depot meanwhile. The test is `a_relabel_clears_no_alarm_until_its_depot_has_reported_under_the_new_labels`.
It also changes the `GROUP BY` meanwhile, since a tester found that the two together still cleared the alarm.
