# Sharing the limit when faults never stop

**Problem.** Thirty minutes of `bench chaos` at Coldway size [broke promise 6](promises.md) 1,345 times. Hubs were throttled in
91% of answers and depots waited for minutes, while the worst minute used 1.46% of the 2% allowed.

## Where the bytes went

I logged every message that hubs sent, and every acknowledgement, in `tiertrack-lab bench chaos --hubs 40 --seed 2027
--seconds 330` at d849e5c. Demand was about 13 KB/s of the 19.2 allowed, against 4 when calm.

| Reports | Acknowledging syncs and charters | Handshakes | Other acknowledgements | Lookups | Adoptions and parking |
|---|---|---|---|---|---|
| 51% | 17% | 13% | 9% | 4% | 5% |

So half of it was not reports at all, and the [pace](governor.md) counted only reports. They filled the envelope, and the
lookups and adoptions that end a recovery then waited behind them. A hub with four regions had no more than a hub with one,
unless the other three homes were still down.

## Options

| Option | Why not, or why |
|---|---|
| Leases: the root lends budget ahead | A lease must expire on two clocks, and a paused hub holds its lease for all that time. |
| Hubs give up budget that they do not need | Two phases, and the hubs that have it to give are often the dead ones. |
| **A pool that refunds afterwards** | Chosen. 60% of the limit is hubs' own, in equal parts. The root moves bytes *already sent* from a hub's account to the pool's. Every byte is in one account, so the sum is safe whatever is lost or late. |

## Five tries

The same command each time, one run each. The machine was heavily loaded by other work, and only the last run was given
priority over it, so **part of the last row's gain is not the design's.** The first has an earlier, laxer checker.

| Design | Promise 6 broken | Lag p50, p99 | Worst minute |
|---|---|---|---|
| Fixed budgets (d849e5c) | 250 | 1.9 s, 113 s | 1.52% |
| A pool, the old pace, and syncs as differences | not judged | | |
| Reports slowed in proportion to what is left; the pool shared evenly | 34 | 2.6 s, 140 s | 1.25% |
| The pool shared by depots kept waiting | 0 | 5.4 s, 83 s | 1.31% |
| New charters sent unasked, silent roots redialled slowly, 95% given out | 0 | 2.1 s, 40 s | 1.22% |
| Steady payments once the pool is half spent | 0 | 1.8 s, 11 s | 1.26% |

With `--hubs 4 --seed 113 --seconds 260`, which had failed, lag p99 went 107, 96, 56 and 23 s over four of those tries.
The last 40-hub run also showed wrong minima, from an unrelated change: see [review.md](review.md).

**I expected the pool alone to do it. It made things worse:** hubs sent less than before, and were silent for 25 s at a time. A sliding
minute has an echo. An account that is spent in a burst is empty for a minute, and then comes free in a burst. So nothing
may now be spent to its end. A hub with under half of its burst left spaces its reports so that the rest would last 15 s,
and the pool pays a fraction of what it has.

**Even shares were unfair.** Hubs with 30 depots reported every 3 s, while one with 119 waited 175 s to save up for one
report. A hub's weight is now its depots times the square of its last report's age.

**The violations that remained were two bugs.** The first report after an adoption was voided by a change of query, and
the second had no priority; the root now says in each sync which members it has yet to hear of through this hub. And the root
remembered the first throttled hub that had asked about a depot, which had since restarted, rather than the last.

**One more, found by the first long run with the pool.** After all roots restarted, the two largest hubs asked for their
charters with no budget left. That lookup was too long to be sent regardless, and word that they were throttled queued behind it,
for 37 s. A hub now says so *before* anything that may have to wait, by a high guess at its size. That guess, or the change just
before it, has a price: in every calm run some hub is now named for about 20 s, probably at the start, though lag is unharmed.

Guessing ordinary reports' sizes from recent ones was meant to stop needless slowing. The one run with it had lag p99 of 18 s
against 11 s without, so it is not shown to help. [Two half-hour runs](promises.md#thirty-minutes-twice-passed) with it gave 12 s.

## What it costs, and what is left

- A hub's own burst fell from about 14 KB to 9. A larger recovery waits for a refund, which takes up to half a second.
- About a third of the limit still goes unused when hubs are throttled: a 5% margin, 1.7 KB that each hub keeps for a
  handshake, what each is saving for its next report, and dead hubs' parts. `flood`'s oldest coverage went from 16 s to about 20.
- The pool's minute stands still while there is no leader, since only ticks are safe to count.
- A new leader costs about 200 KB in all, because every link's models start cold and charters are then sent whole.
- A stale depot's last hub is named as `throttled` if the hub that it waits at is. I had hoped to remove that. But a depot
  can be stale, for a throttled hub's sake, at the moment when it moves, so the label is what keeps promise 6 then.
