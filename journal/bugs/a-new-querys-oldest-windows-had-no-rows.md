# A new query's oldest windows had no rows until they were filled in

**Found by** the sweep of 50,000 seeds for release 0.4.0, in seeds 804746, 833330 and 840836. Two of them shrink to one step, which adds the query. It needs no fault.

**How it showed.** A query's `from` was before the network's founding, and a depot had a reading from then. Asked for every window, the roots left that one out, where they should have shown it as not yet covered.

**Cause.** So that `from=0` gives no thousands of empty rows, the windows began at the founding or at the ledger's oldest. A new query's ledger is empty until depots have read their logs.

**Fix.** They begin no later than the query's `since`.

**Tests.** The three plans, in `sim/plans/fixed`.

**Cost.** A query with a `from` long before any reading shows those windows, empty.
