# The time that a move had to spare

> **Replaced.** Last present at 523ac1b. The root now decides moves, in place of the depot's own search that is timed
> here. [The leeway](../leeway.md) that came out of this work has its own entry.

**Problem.** A 30-minute `chaos --cellular` [broke promise 6
(progress)](../runs/promises.md#the-last-check-one-passed-and-one-failed) twice, each time as depots left a hub that had
been cut off. In the worse case, 74 depots were published in three waves, 1.1 and 1.5 s apart, and only the last two
depots were stale. The machine had a load of 55 on 32 cores, and the logs said nothing of moves.

**Choice.** We logged each step of a move, let depots stay fresh for longer, and removed several waits.

**What decided it.** The margin before a moving depot turned stale grew by about a second. **Recovery, which goes by the
last depot, was no quicker:** 1.39 s against 1.37 s.

## Where the time went

These times are from the logs of `blackhole --variant barrage` and `chaos`, with 40 hubs on cellular links. `barrage`
loses a hub every few seconds, half the time together with its first fallback, while queries change.

| Step | Seconds | Coverage is then this old |
|---|---|---|
| The next report goes unanswered | 0.65 after the beat | 2.65, or **4.65** if the hub answered the last and never passed it on |
| The handshake, a wait for the home hub, the lookup and the first report | 0.75 | 5.4 |
| The new hub waits for depots that lost a packet | up to 1.2 | 6.6 |
| Adoption, report, and the next frame | up to 0.3 | 6.9 |

So the common case was far from the 8.4 s at which a depot was stale. **We had guessed at lost packets or a spent
budget,** but each cost only about half a second at a time. **A change of query cost more:** one adoption took 1.7 s
instead of 0.05. For 0.6 s the root was applying the change, and by our reading of the code its answer then queued
behind all 40 hubs' new configurations. That would explain the waves, but the failed run has no trace to prove it.

## What changed

| Change | Why |
|---|---|
| A cursor carried [a graded leeway](../leeway.md), and not one bit | A depot stayed fresh for 8.8 to 9.3 s, and not 8.4. |
| The root encoded a recovering hub's configurations first | In the next run that adoption took 0.3 s, which is one sample. |
| Depots whose coverage was over 3 s old waited at most 0.4 s for others, and were reported before the next adoption | They were then safe from the loss of their new hub, too. |
| Each message of a move was followed by an empty packet | TCP notices the loss of a flight's last packet after three round trips, and of any other after one. A late welcome also cost a further round trip, to fetch a better clock. |
| A depot did not wait for a home hub that had connected, or that had no root and was only just lost | Traces showed waits of 0.75 and 1.2 s. |
| A heartbeat from before the last report did not count as an answer to it | It had called off a search, which cost 3 s in the simulation. |

The old code (8babcb5) and the new (80d7566) ran side by side, so they met the same load. Times are in seconds.

    TIERTRACK_LOG=info,tiertrack_protocol=debug tiertrack-lab bench blackhole --variant barrage --cellular \
        --hubs 15 --skew 0.5 --seconds 600 --seed 7021 --keep DIR

| | Old | New |
|---|---|---|
| Hello to first report, less the wait at the hub: p50, p99 of about 1,900 moves | 0.25, 0.90 | 0.25, 0.50 |
| From doubt to the report, for a region's middle depot, median of 15 or 16 silent losses | 1.29 | 1.07 |
| The same for its last depot | 1.37 | 1.39 |
| `oldest_ms` of 28 or 29 silent losses: p50, p75, p90 | 4.6, 5.9, 6.5 | 4.3, 5.1, 6.0 |
| Stale at, with a reading a second | 8.4 | 8.8 to 9.3 |
| Bytes for the costliest depot's move, median | 6.6 KB | 6.9 KB |
| `calm --hubs 15 --seed 7031`: uplink, share | 118.5 B/s, 0.393% | 118.5 B/s, 0.394% |

The last depot had by then lost a packet of its handshake, which costs 0.4 s, or had lost one shortly before and so had
learned a longer deadline.

`chaos --cellular --hubs 40 --seconds 600 --seed 7041` at e0d06a0 had no violation in 59 hub faults. The oldest coverage
was 6.8 s, except for 8.1 s at a depot that had itself been cut off. That is only ten minutes, and the run that failed
had two events in thirty.

## Runs that failed

Five `barrage` runs broke promise 6, up to 2,135 times each, **and the pair above are among them.** That pair had one
bad half minute, which the second and third rows leave out. The lab's [cellular emulation](../cellular-links.md) is one
thread. On a crowded machine it fell seconds behind, so all depots lost all hubs at once, and their dials kept it
behind. In both pairs, old and new failed in the same seconds. In the pair above it reported being 4.2 s late. For the
three earlier runs we infer the same cause from that likeness, and from handshakes of 3.9 s with hubs that had no fault.

## Not built

| Option | Why not |
|---|---|
| Answer a depot only once its report has gone up | By arithmetic the 4.65 s would be 3.3. But the kernel would acknowledge each report alone, which is 26 B/s. |
| Say hello to the fallback without waiting for home | It gains 0.125 s, and every false alarm would cost the root a lookup. |
| Lengthen the deadline less after one lost packet | Perhaps 0.1 s for the last depot, and more false alarms on a busy machine. |

**What was left.** By arithmetic, depots still went stale if a hub kept the last report to itself and its fallback was
then lost *silently* before the adoption: 5.4 s, then 2.65 s to notice again, and 1.4 s to move.
