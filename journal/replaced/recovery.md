# Where a recovery's time goes

**Problem.** On 50 machines a hub's crash took 2.4 s to recover from, against 0.55 s on loopback. Three and a half round trips of
150 ms explain only a quarter of the difference. And `chaos` had broken promise 6 there, with no logs to say why.

## Cellular links on one machine

Fifty machines are too dear to iterate on, and a proxy that delays bytes hides loss from TCP. So `bench --cellular` routes packets
through a TUN device, which delays and drops them. It agrees well with the real thing. For `chaos --hubs 40 --seed 8 --seconds 300`:

| | Share: mean, worst | Lag p50, p99 | Worst recovery | Uplink | Promise 6 broken |
|---|---|---|---|---|---|
| 50 machines (7d67317) | 1.11%, 1.32% | 1.8, 11.7 s | 34 s | 242 B/s | 38 |
| `--cellular --skew 0` (0254288) | 1.11%, 1.30% | 1.7, 9.8 s | 36 s | 239 B/s | 0 |

It did not break the promise, but a log of every message showed what had nearly done so. **My guess, that elections were slow after
a one-way cut, was wrong:** they took 0.9 to 1.0 s. Hubs that had lately been cut off had no link to the winner, and took 3 to 9 s
to dial it. The others had one, and then sat on their reports for 5 to 10 s with several times the budget that those needed.
See [the simulation](../simulation.md) and [the pool](pool.md) for what was done about each.

## A hub's crash, message by message

A crowd has recovered when its last depot has, and among 38 depots at 1% loss, one nearly always loses a packet. So the last one is
alone, and it met every timer that was there to gather crowds.

| Wait | Cost | Now |
|---|---|---|
| Home was dialled before the fallback | A round trip | Both at once. A false alarm costs one handshake |
| Lookups were 200 ms apart | Up to 200 ms | The next goes when the last is answered, if budget is spare |
| Adoptions were 500 ms apart | Up to 500 ms | 100 ms, if budget is spare or it completes a cohort, which needs no values |
| A crashed hub's links ended with a reset, which is sent only once | Up to a beat, for one depot in a hundred, so in a third of all crashes | The kernel ends them with a FIN, which it repeats. A link that is closed on purpose still costs one packet |
| A repeated dial then waited for home to be tried afresh | 750 ms | Home is dialled again with it |

I had [tried closer lookups before](silent-hubs.md#recovery), and found no gain. That was on loopback, where the crowd has no stragglers.

Each figure is one fault, in seconds, on a busy machine, with `--cellular` and 5 to 10 hubs.

| `bench` | Before (0254288) | The first three (3d2302e) | All five (11d102e) |
|---|---|---|---|
| `reparent` | 2.2, 1.4 | 2.4 (a lost reset), 0.8 | 1.2, 1.9, 1.5, 1.4, 1.7, with another seed |
| `blackhole --seed 902` | 4.2, 4.7 | 2.8, 3.1 | 2.7, 3.2, 2.6, 3.4, 1.9 |

Then at Coldway's size on a quiet machine, old and new in turn, three runs each with two faults in a run. The new commit also has
[overlapping turns](silent-hubs.md) in the search, and the new pool.

    TMPDIR=/dev/shm benchmarks/run target/release 1001 \
        'reparent --cellular --seconds 150' 'blackhole --cellular --seconds 150' 'reparent --seconds 150'   # and 1011, 1021

| | Before (0254288) | After (60870b6) | |
|---|---|---|---|
| `reparent` | 0.44, 0.49, 0.57, 0.62, 0.58, 0.53 | 0.27, 0.31, 0.30, 0.55, 0.38, 0.34 | better in each pair |
| `reparent --cellular` | 1.71, 2.05, 1.65, 2.71, 1.47, 1.65 | 1.39, 1.53, 1.37, 1.42, 1.40, 1.37 | better in each pair |
| `blackhole --cellular` | 2.96, 3.78, 3.67, 2.60, 3.49, 3.90 | 2.92, 3.35, 2.63, 3.14, 2.89, 4.31 | no clear gain; it depends on the phase of the beat |

**What it cost.** Share and uplink did not move. On cellular links the costliest depot's recovery took 6.0 KB rather than 4.4, which I take to be
a second handshake.

**Not built.** With no loss a recovery takes 0.8 s. The rest is TCP finding out that the last packet of a flight was lost, which took
0.65 s each time. A small packet after each would let it find out in 0.2 s. But a lost SYN would still cost 0.4 s, so by arithmetic
the gain is about 0.25 s, for three more packets in every connection.

## Restarting the control room

When all three roots were killed, a leader took 5.2 s from their restart. One second is the election. The rest was replaying up to
4,000 entries, which is two or three minutes' work. Counting entries is the wrong measure, since a change of query costs a thousand
times what a tick does. So a member now [times what it applies](../../crates/group/src/replay.rs), and takes a snapshot when that comes to 0.4 s,
or to five times what the last snapshot took. A snapshot at Coldway's size is 3 MB.

The leader was then back in 1.3 s, and the recovery was *worse*. All of these are the restart at 226 s of the run above, one run each.
The second also has a [new pool](pool.md), which lets hubs spend faster.

| | Leader | Hubs linked | Handshakes a hub | Recovery: median, worst | The run's lag p99 |
|---|---|---|---|---|---|
| At first (0254288) | 5.2 s | 5.4 s | 3 | 15, 36 s | 9.8 s |
| Timed snapshots (3c47e82) | 1.3 s | 4.4 s | 3 | 11, 66 s | 19 s |
| Roots dialled in turn (about 54c495b) | 1.1 s | 1.3 s | 2 | 6, 26 s | 4.1 s |

- **Hubs dialled all three roots together, every 4.5 s.** Two that happened to dial sooner were given other hubs' depots, which then all had
  to go home. Each hub also paid for three handshakes, half of what it had, at the one moment when all needed the pool. Roots that are down
  are now dialled in turn, 0.9 s apart, and the turns stop at the leader.
- **Each depot then had a report to itself.** A depot that is nearly stale hurries its hub, and after an outage all are. One hub sent 22
  reports in 130 ms, and had nothing left for a minute. They are now gathered like any other crowd. The simulation had this fault all
  along, but it breaks no promise, so nothing looked for it. A test now counts the reports.
