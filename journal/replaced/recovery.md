# Shortening the waits in a depot's search for a hub

> **Replaced.** Last present at 523ac1b. The root now decides moves, and an election keeps hubs' links, in place of the
> searches and dialling rules that were tuned here.

**Problem.** On 50 machines, a hub's crash took 2.4 s to recover from, against 0.55 s on loopback. Three and a half
round trips of 150 ms explain only a quarter of the difference. And `chaos` had broken promise 6 (progress) there, with
no logs to say why.

**Choice.** We shortened five waits that the last depot of a region met. Hubs dialled roots that were down in turn, and
not all together.

**What decided it.** On [emulated cellular links](../cellular-links.md), recovery from a crash fell from between 1.47
and 2.71 s to between 1.37 and 1.53 s. Recovery from a black hole showed no clear gain.

## Why `chaos` had failed

**We guessed that elections were slow after a one-way cut, and were wrong.** They took 0.9 to 1.0 s. Hubs that had
lately been cut off had no link to the winner, and took 3 to 9 s to dial it. The others had a link, but then held their
reports for 5 to 10 s, with several times the budget that those needed. [The pool](pool.md) and [the
search](stale-with-a-path.md) were changed for those.

## A hub's crash, message by message

A region has recovered when its last depot has, and among 38 depots at 1% loss, one nearly always loses a packet. That
depot arrives alone, and so it met every timer that was there to gather depots into one adoption.

| Wait | Cost | Change |
|---|---|---|
| Home was dialled before the fallback | A round trip | Both at once. A false alarm costs one handshake |
| Lookups were 200 ms apart | Up to 200 ms | The next went when the last was answered, if budget was spare |
| Adoptions were 500 ms apart | Up to 500 ms | 100 ms, if budget is spare or it completes a cohort, which needs no values |
| A crashed hub's links ended with a reset, which is sent only once | Up to a beat, for one depot in a hundred, so in a third of all crashes | The kernel ends them with a FIN, which it repeats. A link that is closed on purpose still costs one packet |
| A repeated dial then waited for home to be tried afresh | 750 ms | Home is dialled again with it |

We had [tried closer lookups before](silent-hubs.md#recovery), and found no gain. That was on loopback, where no depot
is late.

Each figure is one fault, in seconds, on a busy machine, with `--cellular` and 5 to 10 hubs.

| `bench` | Before (0254288) | The first three (3d2302e) | All five (11d102e) |
|---|---|---|---|
| `reparent` | 2.2, 1.4 | 2.4 (a lost reset), 0.8 | 1.2, 1.9, 1.5, 1.4, 1.7, with another seed |
| `blackhole --seed 902` | 4.2, 4.7 | 2.8, 3.1 | 2.7, 3.2, 2.6, 3.4, 1.9 |

We then ran old and new in turn at Coldway's size on a quiet machine, for 150 s with two faults in a run, on seeds 1001,
1011 and 1021. The new commit also had overlapping dials and the new pool.

| | Before (0254288) | After (60870b6) | |
|---|---|---|---|
| `reparent` | 0.44, 0.49, 0.57, 0.62, 0.58, 0.53 | 0.27, 0.31, 0.30, 0.55, 0.38, 0.34 | better in each pair |
| `reparent --cellular` | 1.71, 2.05, 1.65, 2.71, 1.47, 1.65 | 1.39, 1.53, 1.37, 1.42, 1.40, 1.37 | better in each pair |
| `blackhole --cellular` | 2.96, 3.78, 3.67, 2.60, 3.49, 3.90 | 2.92, 3.35, 2.63, 3.14, 2.89, 4.31 | no clear gain; it depends on the phase of the beat |

Share and uplink did not move. On cellular links the costliest depot's recovery took 6.0 KB and not 4.4, which we take
to be a second handshake.

With no loss, a recovery took 0.8 s. The rest was TCP finding out that the last packet of a flight was lost, which took
0.65 s each time. A small packet after each flight would let it find out in 0.2 s. But a lost SYN would still cost
0.4 s, so we put the gain at about 0.25 s for three more packets in every connection, and did not build it [until
later](margin-of-a-move.md).

## Restarting the control room

With [timed snapshots](../timed-snapshots.md), the leader came back sooner after all roots were killed, and the recovery
got *worse*. Each row is one run of the restart at 226 s of `chaos --hubs 40 --seed 8 --seconds 300` on cellular links.
The second also has a new pool, which let hubs spend faster.

| | Leader | Hubs linked | Handshakes a hub | Recovery: median, worst | The run's lag p99 |
|---|---|---|---|---|---|
| At first (0254288) | 5.2 s | 5.4 s | 3 | 15, 36 s | 9.8 s |
| Timed snapshots (3c47e82) | 1.3 s | 4.4 s | 3 | 11, 66 s | 19 s |
| Roots dialled in turn (about 54c495b) | 1.1 s | 1.3 s | 2 | 6, 26 s | 4.1 s |

- **Hubs dialled all three roots together, every 4.5 s.** Two that happened to dial sooner were given other hubs'
  depots, which then all had to go home. Each hub also paid for three handshakes, half of its budget, at the one moment
  when all of them needed the pool. So roots that were down were dialled in turn, 0.9 s apart, until the leader
  answered.
- **Each depot then had a report to itself.** A depot that was nearly stale hurried its hub, and after an outage all of
  them are. One hub sent 22 reports in 130 ms, and had nothing left for a minute. The simulation had this fault all
  along, but it breaks no promise, so nothing looked for it. We gathered those depots into one report, and added a test
  that counts reports.
