# `fleet apply` marked a stale folder as current

**Found by** an outside test of the operator's tools, in release 0.4.0. It needs no fault.

**How it showed.** While `fleet apply` waited at its prompt, a colleague added a rule and a query. The folder's next `fleet apply --queries --rules` deleted both, and was not refused.

**Cause.** Queries and rules were compared before the prompt. They were then marked as current at the version that the fleet's change made, which came after the colleague's.
Edits of queries also went with no condition, so one that a colleague had changed meanwhile was replaced.

**Fix.** They are marked with the version at which they were compared. After the folder's own edits that moves on, unless the catalog shows anyone else's. Each edit names the revision that it was compared with.

**Test.** `a_colleagues_query_is_neither_replaced_nor_later_deleted_by_a_folder_that_never_had_it`.

**Cost.** An exported folder fetches the catalog once more for each of the two files that it has applied.
