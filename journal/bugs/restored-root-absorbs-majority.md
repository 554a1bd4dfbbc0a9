# A root that was restored by mistake absorbed the intact majority

**How it showed.** All three roots lost power, and somebody restored an old backup to one. The other two then booted with intact
disks, set their newer data aside one after the other, and joined it.

**Cause.** After a reboot a member cannot vouch for its disk, and took the word of any leader that it found. A restored root is a leader with one vote.

**Fix.** It gives its data up only to a leader whose voters are a majority of the names. Otherwise it goes on asking every member, and counts
the restored one as a wiped disk. That one notices the old group as before, stops answering, and still tells the others that it has nothing of theirs.
A disk that is known to be old gives way to any leader, as it did.

**Test.** `a_member_that_is_restored_by_mistake_does_not_absorb_a_majority_that_reboots`.

**Cost.** A restore that leaves the other roots' folders unemptied now waits for the operator after a reboot too. A member's report of its disk has two more fields.
