# Serving answers to many screens, and through an election

## One frame for all screens
**Problem.** 200 screens each want 6,500 rows kept current, none may see anything older than a root has served, and
one that stops reading must cost the rest nothing.

**Options.** A queue of events for each screen must either grow or cut a slow screen off, and then that screen asks for a
whole snapshot, which is more work than before. We did not build it. Instead each screen pulls. On a common 200 ms beat it
passes a read barrier (all share a round), takes the current frame, and is sent the difference from the last frame that it
took. Frames and their JSON are made once and shared. A slow screen skips frames.

**Figures.** A release build; `up --roots 3 --tune limit=100` on `generate --hubs 3 --seed 1`, plus 45 queries grouped by
depot to make 6,504 rows (but only 113 sources). The screens were `curl -N` on the leader's stream, and one more timed each
event against its `time` for 20 s. The load average was above 30 on 32 cores.

| Screens | Events a second | Delay: median, worst | Root's cores | Root's memory |
|---|---|---|---|---|
| 1 | 5.1 | 4 ms, 12 ms | 0.03 | 60 MB |
| 200 | 5.1 | 8 ms, 44 ms | 0.14 | 149 MB |
| 200, of which 20 stopped by SIGSTOP | 5.1 | 9 ms, 55 ms | 0.11 | 150 MB |

A whole snapshot was 1.0 MB and took 5 ms. Each screen got 641 kB/s, because a row's `covered_to` changes with every report
even when its value does not. That is the cost to watch: 200 screens take about a gigabit.

## What 200 screens cost at Coldway's size
**Problem.** At 40 hubs, 200 screens took 97% of a core against a target of 50. We guessed that it was the ten hops a second
that each screen made to a blocking thread. `perf` said otherwise: 84% of the root's time was in the kernel, sending 170 MB/s,
and nearly half of that in waking the reader. The lab's loopback has 1,500-byte packets and no segmentation offload, so that
each packet is counted, and the sender pays for both ends of every one.

`bench calm --hubs 40 --seed 222 --seconds 45 --screens 200`, single runs, at a load average of 70 to 180 on 32 cores:

| | Root's cores | Root's peak | Lag p99 |
|---|---|---|---|
| Before (6c0dd9e) | 0.64 | 343 MB | 2.84 s |
| No hop unless the state is locked | 0.59 to 0.82 in 10 s samples | 417 MB | 2.51 s |
| The same, with offload turned on (`ip link set lo gso_max_size 65536 gso_max_segs 65535`) | 0.23 | 460 MB | 2.19 s |
| No offload, and screens that accept gzip (`--gzip`) | 0.29 | 350 MB | 2.16 s |
| The same, with frames built under the newest barrier | 0.32 | 235 MB | 2.25 s |

- **Gzip, once for all** ([`events.rs`](../crates/tiertrack/src/root/events.rs)). A compressing layer would do the work once
  for each screen. Instead each event is deflated by itself and shared, and only the checksum is a screen's own. Browsers ask
  for gzip by themselves. **Screens that do not, on a link without offload, still miss the target.**
- **A crowd shares a frame.** The peaks came in the first seconds. Each new screen had passed a slightly later barrier than the
  frame before it was built under, and so built its own. A frame now takes the newest barrier that anyone has brought.
- **Not built: a slower beat for a large audience.** Every row changes once in 2 s whatever the beat, so by our arithmetic it
  saves at most a third of the bytes, and it would add to the lag.

## Every depot stale after an election
**Problem.** The `failover` benchmark caught a new leader showing every depot as stale for 12 to 25 ms, with coverage
only 1 to 2 s old. The contract allows that from 6 s. Confirmations are stamped with the leader's monotonic clock, and we
had held that nothing could be proved fresh once that leader was gone. Our own fault tests had passed: they checked that
nothing was wrong or moved backward, not that nothing was stale too soon. They now check that too.

**Wrong guess.** The proof does outlive the leader. Each read barrier brings back its clock, and that reading plus the time
since is an upper bound whether or not it still runs. Each root now keeps the last eight leaders' clocks.

A root that has just restarted has no such reading. It could call those depots stale, which is too soon, or fresh, which is
unproved. So it returns 503 until they have reported again or their coverage is 6 s old.

## Do the refusals' tests bite?
We removed eleven checks, in two builds, and each time the test meant for that check failed: the admin role, the send
role, a stream's token, token names, a revoked root, a revoked hub, the confirmation in `fleet apply`, a backup's checksum,
an old disk, founding a second group, and the read barrier at a deposed leader.
