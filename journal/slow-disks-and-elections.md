# Elections that never ended on a slow disk

**Status.** It stands.

**Problem.** Election timeouts of 250 to 450 ms give a new leader in under a second. But an election takes four syncs in
a row, because each side saves its vote and then the committed vote. On a slow disk, every election timed out before it
could finish.

**Choice.** A member does not stand for election while its disk is busy, or for three to six times the length of a
recent sync. The leader also waits 1.5 s, not 0.45 s, for a majority to confirm a read. Both changes went in together.

**What decided it.** With 250 ms added to each sync, fixed timeouts gave no working leader in 60 s. With the change, the
same tests passed in 9.0 s.

## The experiment

Our test machine syncs in under a millisecond, so no test could show what a busy disk would do. We put a `sleep` after
each commit of the Raft log, and ran `cargo test -p tiertrack-group --test life_cycle -- a_leader_that a_majority
founding`.

| Added to each sync | Fixed timeouts | Waiting for the disk |
|---|---|---|
| 100 ms | pass, 6.6 s | pass, 6.4 s |
| 250 ms | all three fail after 60 s without a working leader | pass, 9.0 s |
| 500 ms | the same | pass, 14.0 s |

Longer timeouts would only move the point of failure, and every failover would pay for them, so we did not try them.

**A wrong guess.** We had moved the log's writes to their own thread, and thought that this made elections safe from the
disk. It keeps a leader's heartbeats going, but openraft waits for each vote to be saved.

The wait first went by the slowest recent sync, so [one stall held up an election](bugs/one-stall-holds-up-an-election.md).

Only the rule has a test. The slow disk itself was tried only in this experiment.

## Large snapshots

We had the same worry about a large state. Applying entries waits only while the state is copied, and the copy is
encoded and written in the background. We ran `cargo test -p tiertrack-group --test life_cycle -- --ignored --nocapture
large`, with a 250 MB snapshot due every 40 entries, three members in one process and a load average of 35 on 32 cores.
Two empty members caught up in 2.5 s. Of 400 commits, the median took 1.9 ms and the worst 167 ms, and there was no
election.
