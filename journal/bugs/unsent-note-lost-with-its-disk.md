# An unsent note is lost with its depot's disk

**Fixed in 0.6.0,** by [putting notes in the log](../notes-in-the-log.md), for a depot that reaches a hub. What follows is from before that.

**Found by** a review of what the documents called limits.

**How it showed.** The guide said so. In the simulator a note is made in an outage, and the depot then gets an empty disk.

**Cause.** Notes are in a side file, which hubs do not copy. They go to the roots by themselves, and a long one waits for spare budget.

**Fix to try.** None is possible for a depot that is cut off, since no other disk is in reach. For one that reaches a hub but not the roots, keep notes in the log, so that hubs copy them.

**Test.** `known_issue_an_unsent_note_is_lost_with_its_depots_disk`.
