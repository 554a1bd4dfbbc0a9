# The margin of a move

**Problem.** A 30-minute `chaos --cellular` [broke promise 6](../runs/promises.md#the-last-check-one-passed-and-one-failed) twice, each time as
depots left a hub that had been cut off. The logs said nothing of moves. The record showed that in the worse case 74 depots were
published in three waves, 1.1 and 1.5 s apart, and that only the last two depots were stale. That machine had a load of 55 on 32 cores.

Now a depot logs why it looks for a hub and how long each step took, and a hub logs each adoption. `bench` gives each recovery an
`oldest_ms`, and `blackhole --variant barrage` loses a hub every few seconds, half the time with its first fallback, while queries change.

## Where the time goes

On cellular links, from the logs of `barrage` and `chaos` with 40 hubs:

| Step | Seconds | Coverage is then this old |
|---|---|---|
| The next report goes unanswered | 0.65 after the beat | 2.65, or **4.65** if the hub answered the last and never passed it on |
| Handshake, a wait for home, lookup, first report | 0.75 | 5.4 |
| The crowd waits for those who lost a packet | up to 1.2 | 6.6 |
| Adoption, report, and the next frame | up to 0.3 | 6.9 |

So the common case was far from the 8.4 s at which a depot was stale. **I had guessed at lost packets or a spent budget.** Each cost about
half a second at a time. **A change of query cost more:** one adoption took 1.7 s instead of 0.05. For 0.6 s the root was applying the change, and
by the code the answer then queued behind all 40 hubs' new charters. That would explain the waves, but the failed run has no trace to prove it.

## What changed

| Change | Why |
|---|---|
| A cursor carries a [leeway](../../crates/protocol/src/cursor.rs) in steps of 250 ms, not one bit | The contract's real bound is 10 s after the quietest unlisted sensor's reading. With a reading a second that is 8.8 to 9.3 s, not 8.4. A reading that is 1.3 s old now costs 0.5 s of that, where it meant 6.8. This was [once rejected](stale-with-a-path.md#double-faults) for gaining the *worst* depot little. But the late depot is a random one. |
| The root encodes a recovering hub's charters first | The queue above. In the next run that adoption took 0.3 s, which is one sample. |
| A crowd whose coverage is over 3 s old waits 0.4 s at most, and is reported before the next adoption | It is then safe from the loss of its new hub, too |
| Each message of a move is chased by an empty packet | TCP misses a flight's last packet after three round trips, and any other after one. A late welcome also cost a further round trip, to fetch a better clock. The wire format already had an empty frame. |
| No wait for a home that has connected, or that has no root and was only just lost | 0.75 and 1.2 s, seen in traces |
| A pulse from before the last report is no answer to it | It called off a search, and cost 3 s in the simulation |

A review found that the least leeway, 6.8 s, could hide a sensor until it was 10.04 s old: a log clock that is being slowed stretches 3 s of quiet by 158 ms, and a
cursor may trail the report by 80 ms. The leeway is now worked out from those two, and every step of it is 43 ms shorter. No run had shown the fault.

## Figures

Old (8babcb5) and new (80d7566) ran side by side, so they met the same load. Times are in seconds.

    TIERTRACK_LOG=info,tiertrack_protocol=debug tiertrack-lab bench blackhole --variant barrage --cellular \
        --hubs 15 --skew 0.5 --seconds 600 --seed 7021 --keep DIR

| | Old | New |
|---|---|---|
| Hello to first report, less the wait at the hub: p50, p99 of about 1,900 moves | 0.25, 0.90 | 0.25, 0.50 |
| Doubt to the report of a crowd's middle depot, median of 15 or 16 silent losses | 1.29 | 1.07 |
| The same for its last depot | 1.37 | 1.39 |
| `oldest_ms` of 28 or 29 silent losses: p50, p75, p90 | 4.6, 5.9, 6.5 | 4.3, 5.1, 6.0 |
| Stale at, with a reading a second | 8.4 | 8.8 to 9.3 |
| Bytes for the costliest depot's move, median | 6.6 KB | 6.9 KB |
| `calm --hubs 15 --seed 7031`: uplink, share | 118.5 B/s, 0.393% | 118.5 B/s, 0.394% |

The margin is wider by about a second. **Recovery, which goes by the last depot, is no quicker.** That depot has now lost a packet of
its handshake, which costs 0.4 s, or lost one shortly before and learned to be patient.

`chaos --cellular --hubs 40 --seconds 600 --seed 7041` at e0d06a0 had no violation in 59 hub faults. The oldest coverage was 6.8 s,
but for 8.1 s at a depot that had itself been cut off. That is ten minutes, and the run that failed had two events in thirty.

## Runs that failed

Five `barrage` runs broke promise 6, up to 2,135 times each, **the pair above among them**. That pair had one spell of half a minute, which
the second and third rows leave out. The lab's cellular line is one thread. On a crowded machine it fell seconds behind, so all depots
lost all hubs at once, and their dials kept it behind. In both pairs old and new failed in the same seconds. The line now says
when it is late, and in the pair above it was by 4.2 s. For the three earlier runs I infer it from that likeness, and from handshakes of
3.9 s with hubs that had no fault.

## Not built

| Option | Why not |
|---|---|
| Answer a depot only once its report has gone up | By arithmetic the 4.65 s would be 3.3. But the kernel would acknowledge each report alone, which is 26 B/s. |
| Say hello to the fallback without waiting for home | It gains 0.125 s, and every false alarm would cost the root a lookup. |
| Learn less patience from one lost packet | Perhaps 0.1 s for the last depot, and more false alarms on a busy machine. |

**What is left.** By arithmetic, a hub that keeps the last report, followed by a *silent* loss of its fallback before the adoption,
still makes depots stale: 5.4 s, then 2.65 s to notice again, and 1.4 s to move.
