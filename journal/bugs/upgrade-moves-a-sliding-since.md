# An upgrade from 0.3.0 moves a sliding query's `since`

**Found by** an outside test of upgrades.

**How it showed.** After a clean stop and `up`, `since` was an hour earlier, and a row that had been empty showed 25.

**Cause.** The old `PutQuery` is applied again by this release, in which a sliding query's `from` is by default its `over` ago.

**Fix.** A query that such a command adds has its past taken away at once. Writing a `from` into its text would have changed what users read back.

**Test.** `an_upgrade_from_0_3_keeps_a_sliding_querys_since`.
