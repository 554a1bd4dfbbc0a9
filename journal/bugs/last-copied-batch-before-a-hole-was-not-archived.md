# The last batch that was copied before a hole was not archived

**Found by** reading the record of [a harsh run](../runs/the-harsh-run-traced.md#the-hole-of-seed-14), whose failure had been put down to its plan. A depot's `copied_to` stood at 165.782 s when its disk was lost.
Its 17 readings of 165.672 s were on a hub's disk, and the archive listed them as lost.

**Cause.** Two batches can share a log time, so a store says that a gap may begin at the time of its last record. The hub archived up to the millisecond before, asked the depot for the rest, and stored all of that as lost.
[A depot once did the same](an-images-last-batch-goes-into-a-hole.md) with an old image.

**Fix.** The hub keeps what its copy has of that millisecond while it asks. If the depot lacks it, that is stored as a piece of its own, which is called lost too. Readers give a reading whatever its time is called.
`archive verify` now lets a loss begin in the log time of the last record, or a hole within one millisecond would pass for records that had been taken out.

| Option | Why not |
|---|---|
| Call that millisecond kept | A second batch may have been lost in it, and the archive would hide that |
| Go by `copied_to`, which says that the millisecond is whole | Only on some hub's disk, and it leaps at the break |
| One piece for the batch and all the hole | A piece is cut short where its fleet is unknown, and its `lost` would then lie outside it |

**Test.** `all_that_was_copied_before_a_hole_is_archived`. No seed showed it, since the simulator excuses the archive every reading that a depot's disk has lost, whatever hubs hold. That judge has since [been made exact](other-hubs-copies-before-a-hole-were-not-archived.md).

**Cost.** One more piece for each hole, and again whenever the hub tries to mend it. While such a depot stays away, `archived_to` stands just before that batch.
