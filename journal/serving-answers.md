# Serving answers to many screens

**Status.** It stands.

**Problem.** 200 screens each want 6,500 rows kept current. None may see anything older than a root has already served,
and one that stops reading must cost the others nothing.

**Choice.** Each screen pulls. On a common 200 ms beat it passes a read barrier, which all of them share, and takes the
current *frame*, a copy of all answers. It is sent the difference from the last frame that it took. Frames, their JSON
and its compressed form are made once and shared, and a slow screen skips frames.

**What decided it.** With 200 screens the median delay was 8 ms, and stopping 20 of them made it 9 ms. At Coldway's
size, sharing gzip took the root from 0.64 of a core to 0.29.

## One frame for all screens

The other option was a queue of events for each screen, which we did not build. Such a queue must either grow or cut a
slow screen off. That screen then asks for a whole snapshot, which is more work than before.

We measured a release build with `up --roots 3 --tune limit=100` on `generate --hubs 3 --seed 1`, plus 45 queries
grouped by depot to make 6,504 rows (but only 113 sources). The screens were `curl -N` on the leader's stream, and one
more timed each event against its `time` for 20 s. The load average was above 30 on 32 cores.

| Screens | Events a second | Delay: median, worst | Root's cores | Root's memory |
|---|---|---|---|---|
| 1 | 5.1 | 4 ms, 12 ms | 0.03 | 60 MB |
| 200 | 5.1 | 8 ms, 44 ms | 0.14 | 149 MB |
| 200, of which 20 stopped by SIGSTOP | 5.1 | 9 ms, 55 ms | 0.11 | 150 MB |

A whole snapshot was 1.0 MB and took 5 ms. Each screen got 641 kB/s, because a row's `covered_to` changes with every
report even when its value does not. That is the cost to watch: 200 screens take about a gigabit.

## What 200 screens cost at Coldway's size

**Problem.** At 40 hubs, 200 screens took 97% of a core against a target of 50. We guessed that it was the ten hops a
second that each screen made to a blocking thread. `perf` said otherwise: 84% of the root's time was in the kernel,
sending 170 MB/s, and nearly half of that in waking the reader. The lab's loopback has 1,500-byte packets and no
segmentation offload, so that each packet is counted, and the sender pays for both ends of every one.

These are single runs of `bench calm --hubs 40 --seed 222 --seconds 45 --screens 200`, at a load average of 70 to 180 on
32 cores:

| | Root's cores | Root's peak | Lag p99 |
|---|---|---|---|
| Before (6c0dd9e) | 0.64 | 343 MB | 2.84 s |
| No hop unless the state is locked | 0.59 to 0.82 in 10 s samples | 417 MB | 2.51 s |
| The same, with offload turned on (`ip link set lo gso_max_size 65536 gso_max_segs 65535`) | 0.23 | 460 MB | 2.19 s |
| No offload, and screens that accept gzip (`--gzip`) | 0.29 | 350 MB | 2.16 s |
| The same, with frames built under the newest barrier | 0.32 | 235 MB | 2.25 s |

- **Each event is compressed once for all screens.** A compressing layer would do the work once for each screen. Instead
  each event is deflated by itself and shared, and only the checksum is a screen's own. Browsers ask for gzip by
  themselves. **Screens that do not, on a link without offload, still miss the target.**
- **Screens that arrive together share a frame.** The memory peaks came in the first seconds. Each new screen had passed
  a slightly later barrier than the one under which the last frame was built, and so built its own. A frame now takes
  the newest barrier that any screen has passed.
- **Not built: a slower beat for a large audience.** Every row changes once in 2 s whatever the beat, so by our
  arithmetic it saves at most a third of the bytes, and it would add to the lag.

## Do the tests notice a missing check?

We removed eleven checks, in two builds, and each time the test meant for that check failed: the admin role, the send
role, a stream's token, token names, a revoked root, a revoked hub, the confirmation in `fleet apply`, a backup's
checksum, an old disk, founding a second group, and the read barrier at a deposed leader.
