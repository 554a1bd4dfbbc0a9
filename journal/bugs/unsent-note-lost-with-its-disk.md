# An unsent note is lost with its depot's disk

It is [open](../../docs/known-issues/lost-or-doubled/an-unsent-note-is-lost-with-its-depots-disk.md), and no fix has been tried.

**Found by** a review of what the documents called limits.

**How it showed.** The guide said so. In the simulator a note is made in an outage, and the depot then gets an empty disk.

**Cause.** Notes are in a side file, which hubs do not copy. They go to the roots by themselves, and a long one waits for spare budget.

**Fix to try.** None is possible for a depot that is cut off, since no other disk is in reach. For one that reaches a hub but not the roots, keep notes in the log, so that hubs copy them.

**Test.** `known_issue_an_unsent_note_is_lost_with_its_depots_disk`.
