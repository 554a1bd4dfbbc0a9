# No reader noticed that the newest change of fleet was missing

**Found by** an outside test of the operator's tools.

**How it showed.** A fridge was relabelled `vaccines`, and read 30. The newest object in `fleet/` was lost, or not stored yet. `ask` gave 4 for the warmest vaccine, `rules test` found nothing, neither said a word, and `archive verify` passed.

**Cause.** Each change names the one before it, so only the last ones can go unnoticed. Every section says which versions it was logged under, but nothing compared those with `fleet/`.

**Fix.** `archive/src/versions.rs` compares them, for `ask`, `rules test`, `export parquet`, `report` and the hubs. The missing change may give the wanted label to a depot that a scan spares, so the index of each such depot's last object of the period is read too.

Readers remark on it, and do not fail. A change may be gone from every disk, and its period could then never be read again.

**Tried and failed.** `archive verify` made the same comparison, and failed on it. But hubs store pieces without waiting for their change of fleet, so a sound archive would fail between the two writes. That was taken out, and [it still passes](../../docs/known-issues/wrong/verify-misses-the-newest-change-of-fleet.md).

**Cost.** A listing or two and one index for each depot that a scan spares. A report reads the indexes of the period's unmerged objects twice.

**Test.** `every_reader_names_log_whose_change_of_fleet_is_missing`.
