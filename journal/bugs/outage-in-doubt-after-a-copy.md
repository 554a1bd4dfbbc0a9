# A copy that took one reading put a whole outage in doubt

**How it showed.** A depot was cut off, and an old copy had its place for a few seconds, in which a gateway sent it readings too. When the depot came back,
all that it had logged since the cut was listed in `lost` and never counted, though most of it was older than anything that the copy had seen.

**Cause.** The root knew only how new the readings were that had counted from the copy. Whatever was older might have been among them.

**Fix.** After a reset a cursor also carries the oldest reading time that has counted since. A disk that has no part in the last eras counts what it
holds above the floors of its own eras and before that time. Such *early* readings are logged again, and `previous` skips back to them over the ones in doubt.

**Tests.** `what_a_depot_logged_before_all_that_another_disk_counted_in_its_place_counts_when_it_returns` and `what_was_sent_to_both_disks_counts_once_and_so_does_what_came_before`.
The worlds of `sim/rewinds/lost_disks.rs` mix swapped disks with restores, relabels, damage and resends, and their checker takes no depot's word for what counts.

**Cost.** A field in the cursor, which is sent when it changes: mostly once after a reset. A depot that has been reset reads each report's readings a second time, mostly from memory.

**What was left.** Readings between the copy's oldest and their sensor's floor were still in doubt, until [the root learned which the copy had counted](readings-between-a-copys.md).
