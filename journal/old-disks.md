# A root whose disk went back in time

**Status.** It stands. [Bugs since](bugs/by-decision.md#old-disks).

**Problem.** Raft assumes that a disk never forgets. A root that restarts on an empty disk can be given a new id, but an
old copy keeps its id and looks valid. Suppose that an entry is on r1 and r2, r1 is down, and r2 is put back by a
minute. Then r2 and r3 are a majority that elects a leader without the entry, and coverage moves backward.

**Choice.** Each root keeps a *witness* outside its data folder: one line beside its certificate, with the count of its
log's durable writes. When the witness cannot vouch for the disk, the root waits for a live leader, or for every member,
before it takes part.

**What decided it.** It is the only rule below that is safe and still serves when two of three roots restart. It costs
one unsynced `pwrite` for each sync. With the check switched off, `an_old_disk_does_not_vote` and two other tests fail
within a second.

## Options

These were weighed by argument, and only the last was built.

| Rule at start | Old disk | Two of three restart, the third stays down |
|---|---|---|
| Trust the disk | loses committed entries | serves |
| Compare with whichever peers answer | the same: the only peer that knows is the one that is down | serves |
| Always take a new id | safe | stuck, and so is a restart of all three |
| Always wait for a live leader, or for every member | safe | stuck, though nothing was lost |
| A witness outside the data; the rule above only when it cannot vouch | safe | serves, unless the machine rebooted |

No question put to r3 can tell an honest r2 from an old one. So the last two columns can both be good only if r2 keeps
something outside its data.

## Wrong guesses

- We first used a boot counter as the witness. But a copy made during the last run has the same count, so the witness
  has to count writes.
- We believed any witness that agreed with the data. But a machine's image is restored with its witness. That takes a
  reboot, so the witness now carries the kernel's boot id, and after a reboot the root asks its peers.
- We let an unproven root follow a leader, and only withheld its vote. But it may have forgotten a vote, and its
  acknowledgement would then confirm a deposed leader. It now says nothing in Raft until it has a lower bound for both
  its vote and its log. Removing the bound on the log fails `when_nobody_has_a_rollback_marker_the_longest_log_wins`.

**The price.** If the whole control room loses power and one machine never returns, the other two wait for it, until an
operator vouches for their disks (`--trust-disk`). A rollback of the data *and* the witness in place, without a reboot, is
[not noticed](bugs/root-lost-writes.md).

## How fast the group is

These figures are from `cargo test -p tiertrack-group --test life_cycle -- --ignored --nocapture elections`. It runs
three members in one process, with in-memory streams and real files. We used a debug build, on a shared 32-core machine
whose syncs are fast.

| | Median | Worst |
|---|---|---|
| Commit a batch of 50 commands (1,000 times) | 0.78 ms | 1.6 ms |
| A follower's read barrier (1,000 times) | 0.19 ms | 0.84 ms |
| Leader stopped, until a follower's barrier passes (20 times) | 859 ms | 912 ms |

openraft waits out the leader's lease (the longest election timeout) *and then* an election timeout, so timeouts of 250
to 450 ms mean 0.7 to 0.9 s of silence.
