# After a lost disk, a door's change was dropped

**Found by** an outside test of gateways.

**How it showed.** Shut, open, a lost disk, and shut again, all under one `last_seen`. The last was a duplicate, and the door stayed open.

**Cause.** Only a side file knew that the reading at T+1 had come under T.

**Fix.** In a log from another disk, readings that follow T with no millisecond between are taken for changes under T. That is a guess, so it is not made where the notes are the depot's own.

**Cost.** Just after a lost disk, a repeat of an earlier message under that time counts as a change.

**Tests.** `a_change_back_under_one_time_counts_after_a_lost_disk`.
