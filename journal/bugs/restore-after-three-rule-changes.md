# A restore can drop excursions after three changes of their rule

**Found by** an outside test of restores.

**How it showed.** A fridge stayed warm while its rule's limit was changed every 10 s. After a restore two of its four ids were gone, among them the open one's. It depends on timing, and with one change it passes.
It showed in 4 of 6 runs of 0.4.0, and in none of 19 of a later debug build. We found no change that explains that, so it may be the timing.

**Cause.** An id has the start that the roots hear of first, which depends on how far a look back has got. Only the depot's own list remembers it for restored roots.
The simulated case ran with no such list, as no real depot does, so it could not pass. And the list gave up the ids of a rule once that had left the catalog.

**Fix.** [The list is now the roots' own word](../one-list-of-excursions.md), and keeps their ids under rules that have gone. The case has a list. We never made the simulator drop a listing, so what 0.4.0 did is not traced.

The case then showed a second fault. A restored note went to an older listing of its run, since the roots took a depot that was still catching up to have told all. They now wait until it is covered to the present. Its liveness would not do, since that comes from the backup and looks recent.

**Test.** `a_restore_keeps_excursions_ids_after_three_changes_of_their_rule`.

Since 0.6, [only a vault keeps ids and ends across a restore](../epochs.md#what-went-and-what-stayed).
