# A later query missed what an old copy logged under old labels

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** A sensor was relabelled, and a query was added. The depot then went back to an image from before the relabel, which took readings
before it reached a hub. `readings` counted them, and the query had them in no row.

**Cause.** A new query leaves out a retired sensor once its depot is covered past the retirement, so that labels which were corrected long ago get no rows.
The image undid that.

**Fix.** Before it reports, a depot offers the root each sensor that is retired at its cursor and still has readings to be covered, with the newest one's time.
The catalog notes it as *revived*, and it is then in every query whose windows begin by that time. Values at the cursor do not change, since none
of its covered readings is in those windows.

| Option | Why not |
|---|---|
| Never leave a retired sensor out | Every query would have empty rows for every label that was ever corrected |
| Take them all back at each reset | The same, at such depots. And the image of a quiet depot causes no reset |
| Count them under the new labels | Their receipts named the old fleet |

**Test.** `a_query_added_after_a_relabel_counts_what_an_old_copy_logs`. The simulator no longer excuses a reading that is in no row, and checks that each revived sensor has such a reading.

**Cost.** Such a depot needs a second welcome, and the root revises its layouts once. A field in the catalog, in layouts and in the root's record of a depot.

**A bug in the fix.** A review found it in the simulator, in 1 of 1,200 plans. A row covers a depot that has not heard of its query as far as `sources` does, if all the depot's sensors in it came after the query.
A revived sensor came before, so that coverage moved back to null. The catalog now notes the version that first revived each sensor, and for a query that this brought it into, it counts as
added then. The test is `a_revived_sensor_moves_no_rows_coverage_back`, and the cost one more field in the catalog.

**A query with no room.** An offer that would give a query over 5,000 groups was declined, and the readings were then missed as before. Those limits are for what an operator can still be refused. So a revived
sensor's group now goes beyond them, and only a change that needs another group is refused afterwards. The test is `a_query_that_is_full_still_takes_in_what_an_old_copy_logs`.

**Still open.** A percentile has a measure for each bucket, and a depot that cannot save its layout reports nothing. So an offer is still declined at five times the usual number of buckets. To list the readings as
lost would take all else that the depot logged then out of every query, which is worse. `known_issue_a_percentile_that_would_outgrow_its_depot_misses_what_an_old_copy_logs` shows it.
