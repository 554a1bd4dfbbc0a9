# A restore can drop excursions after three changes of their rule

It is [open](../../docs/known-issues/wrong/a-restore-drops-excursions-after-three-changes-of-their-rule.md), and no fix has been tried.

**Found by** an outside test of restores.

**How it showed.** A fridge stayed warm while its rule's limit was changed every 10 s. After a restore two of its four ids were gone, among them the open one's. It depends on timing, and with one change it passes.
It showed in 4 of 6 runs of 0.4.0, and in none of 19 of a later debug build. We found no change that explains that, so it may be the timing.

**Cause.** Not traced. We guess at the look back, since the depot hears of all the changes at once.

**Fix to try.** Trace the test first. Restored roots that took no report until the catalog was whole would leave fewer orders of events.

**Test.** `known_issue_a_restore_changes_excursions_ids_after_three_changes_of_their_rule`.
It shows other ids and starts under a slow look back, which may have another cause. We have not made the simulator drop a listing.
