# A second upgrade undid the changes that were made after going back

**Found by** [a review](../runs/review-of-editions.md) of [the fix that caused it](upgrade-made-old-changes-by-new-rules.md), before 0.5.0 was released. It needs no fault.

**How it showed.** A preset was applied again after an upgrade. The roots went back to 0.4.0 and gave the hub up, and a query and a rule were added. After a second upgrade, by restart, both were gone with their windows and excursions.

**Cause.** The log of 0.4.0 has the blocks that it was offered and could not read. The replay could read them, so it made changes that 0.4.0 had not.

**Fix.** In that replay, `take_block` refuses a marked entry or a revival, as 0.4.0 did.

**Cost.** None.

**Test.** `a_replay_of_release_0_4_takes_no_entry_that_it_could_not_read`.
