# No reader noticed that the newest change of fleet was missing

**Found by** an outside test of the operator's tools.

**How it showed.** A fridge was relabelled `vaccines`, and read 30. The newest object in `fleet/` was lost, or not stored yet. `ask` gave 4 for the warmest vaccine, `rules test` found nothing, neither said a word, and `archive verify` passed.

**Cause.** Each change names the one before it, so only the last ones can go unnoticed. Every section says which versions it was logged under, but nothing compared those with `fleet/`.

**Fix.** `archive/src/versions.rs` compares them, for `ask`, `rules test`, `export parquet`, `report` and the hubs. The missing change may give the wanted label to a depot that a scan spares, so the index of each such depot's last object of the period is read too.

Readers remark on it, and do not fail. A change may be gone from every disk, and its period could then never be read again.

**Tried and failed.** `archive verify` made the same comparison, and failed on it. But hubs store pieces without waiting for their change of fleet, so a sound archive would fail between the two writes. That was taken out.

**In 0.6** a hub waits for the change before it stores a piece under it, and `verify` compares again. The hub listed `fleet/` after each piece already, so that listing only moved. It waits 30 s at most, and
not again until the archive lacks nothing, since a change that is gone from every disk must keep no readings out. `verify` then fails, and is right to. Having each hub store the change itself would need no wait,
but each would have to compile the whole fleet.

**Cost.** A listing or two and one index for each depot that a scan spares. A report reads the indexes of the period's unmerged objects twice.

**Test.** `every_reader_names_log_whose_change_of_fleet_is_missing`.
