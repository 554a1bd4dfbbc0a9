# A depot that uploaded history over a slow path was stale with budget to spare

**How it showed.** On a path with 200 ms of delay, ten small uploads in a row took over 10 s, under a limit that they hardly touched.

**Cause.** Each upload was a backlog of its own, and waited for the one before to count. Each began again with the smallest piece, and no piece was over 4 KB.

**Fix.** A small backlog that follows another takes in what has been logged after it, up to 20,000 entries. A depot's pieces start at the size that its last ones had reached, and a
hub's may be 16 KB if its share of the limit allows.

**Tests.** `a_depot_that_uploads_history_over_a_slow_path_is_not_stale_with_budget_to_spare`.

**Cost.** Small uploads in a row count together, and not one by one.

**What cannot be fixed.** A batch has one log time, so no cursor can pass it until the root has all its entries. If the depot's own link takes over 10 s to carry
those, the depot must be shown as stale, and nothing that it can do raises ingress to the half of the limit that would excuse it.
`known_issue_a_depot_is_stale_while_its_link_carries_a_large_batch` shows that.
