# An upgrade from 0.3.0 moves a sliding query's `since`

It is [open](../../docs/known-issues/wrong/an-upgrade-from-0.3.0-moves-a-sliding-querys-since.md), and no fix has been tried.

**Found by** an outside test of upgrades.

**How it showed.** After a clean stop and `up`, `since` was an hour earlier, and a row that had been empty showed 25.

**Cause.** The old `PutQuery` is applied again by this release, in which a sliding query's `from` is by default its `over` ago.

**Fix to try.** Replay such a command with no past, as `place_rules_by_time` keeps what old commands meant for rules. Writing a `from` into its text would change what users read back.

**Test.** `known_issue_an_upgrade_from_0_3_moves_a_sliding_querys_since`.
