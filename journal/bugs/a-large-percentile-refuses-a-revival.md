# A large percentile refuses a revival for every query

It has since been [fixed](../small-causes.md#a-percentile-with-no-room-for-old-labels).

**Found by** reading `Catalog::revive`.

**How it showed.** In a test of the catalog, 110 sensors of 110 kinds were relabelled as one. A median and a count by kind were added. When the old numbers were revived, the count got none of the old kinds. With 90 sensors it got all.

**Cause.** A revival is one change for all queries. It is refused whole if one percentile would pass `MAX_BUCKETS_WITH_REVIVED`, and the depot then reports without it.

**Fix to try.** Revive for every other query, and have the percentile's rows name the depot under `lacks`. That needs a mark for each query and depot. A stored `Catalog` can gain no field, so it would go beside it, as `FleetHistory` does.

**Test.** `known_issue_a_percentile_that_would_outgrow_its_depot_keeps_old_labels_out_of_newer_queries`.
