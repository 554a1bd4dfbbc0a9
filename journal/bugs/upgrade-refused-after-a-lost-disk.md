# A root's folder of 0.2.0 or 0.3.0 is refused if a depot lately lost its disk or was retired

It is [open](../../docs/known-issues/stuck-or-late/a-folder-of-0.3.0-is-refused-if-a-depot-lately-lost-its-disk.md), and no fix has been tried.

**Found by** an outside test of upgrades.

**How it showed.** Under 0.3.0 a depot started again with an empty disk, and became current. `up` then stopped with "since its last snapshot depot d3 was reset".

**Cause.** Those releases' reports are [left out, and sent again by depots](../migrating-a-folder.md). One that has lost its disk cannot, so the conversion refuses rather than lose what had counted.

**Fix to try.** Replay their reports too, as [those of 0.4.0](../replaying-a-log-of-0.4.md) are. That needs their old meaning kept in `migrate`.

**Test.** `known_issue_a_roots_folder_from_before_0_4_is_refused_if_a_depot_lost_its_disk_since_its_snapshot`.
`a_roots_folder_that_depots_cannot_complete_is_refused_until_it_is_called_a_restore` demands the refusal, and a fix must replace it.
