# Sharing the limit when faults never stop

**Problem.** Thirty minutes of `bench chaos` at Coldway size [broke promise 6](../runs/promises.md) 1,345 times. Hubs were throttled in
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
The last 40-hub run also showed wrong minima, from an unrelated change: see [review.md](../runs/review.md).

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
against 11 s without, so it is not shown to help. [Two half-hour runs](../runs/promises.md#thirty-minutes-twice-passed) with it gave 12 s.

## Saying `throttled` only when something waits

The guess named hubs in every calm run. It was needed only because nothing could pass a message that was half sent. Now a long
message goes in pieces, and a short [aside](../../docs/formats/wire.md) can go between them. A hub says that it is throttled once
something has really waited half a second, and takes that back after a beat with no wait. The guess and the 15 s of lingering
went. A report's size is now simply taken to be that of the smaller of the last two.

No hub was named in any of three runs of `bench calm --hubs 40`, or four of `thrash`.

My first version took the word back in an aside that passed the late report itself, so depots were stale for an instant with
nobody named. The root's own 20 s of blame hid that, until I narrowed it and the simulation failed 7 seeds in 2,000.

## Where the unused third was

`bench chaos --hubs 40 --seed 2027 --seconds 330`, one run each, on a machine that was busy with other work. **The last
three rows also have others' changes to dialling and to moves,** so not all of the gain is the pool's. None had a violation.

| Design | Waived | Stale too | Lag p99 | Recovery p50, p90, worst | Worst minute |
|---|---|---|---|---|---|
| The notice above, and the old pool | 53% | 2.2% | 10.3 s | 1.7, 6.3, 37 s | 1.32% |
| The root copies each hub's envelope; the pool is an envelope; less blame | 18% | 0.14% | 6.0 s | 1.1, 3.6, 15 s | 1.32% |
| **Less headroom, a pace of 4 s, shorter charters** (kept) | 11% | 0.06% | 4.0 s | 0.8, 2.6, 14 s | 1.38% |
| The emptiest hubs weigh more, and are refunded sooner | 16% | 0.63% | 6.5 s | 1.0, 2.7, 16 s | 1.39% |

The last was run at a load of 50 to 80, against about 35, so it may be no worse. It was not shown to help, and is not kept.

**The root was looking at the wrong number.** It refunded a hub whose *minute* was over 60% full. But what stops a hub is its
envelope, and three handshakes and a sync empty that first. Such a hub got refunds of a hundred bytes, and stayed
throttled for 54 s. The root now keeps each hub's account in the same type as the hub does, and refunds up to a headroom.
The pool, which paid only its steady rate once half spent, is one more account of that type.

**Half of the naming was the root's.** Hubs called themselves throttled for 28% of the time, and 53% was waived. A hub was
named for 20 s more if any depot under it was stale, and many hubs have one that is offline. That now needs a depot that has
tried another hub, or a hub that never said it had caught up. Each depot lists the hubs that have handled it, so no tick scans them all.

Two new seeds were gentler. `--seed 5151`, with the second row's design, waived 1.1%, with lag p99 of 2.5 s and a worst recovery
of 5.7 s. `--seed 6263` at 072b351 waived 0.2%, with lag p99 of 2.5 s, but **missed the target for coverage, at 149 s**: one depot
lost its disk as its hub was cut off, and had to wait for another of that hub's depots, which was offline. The contract allows that.

**I expected to use most of the third, and used little of it.** The gain came from paying the right hubs. In the tightest
minute of the third row:

| Of the limit | |
|---|---|
| 69% | Really sent |
| 9% | Charged, but not sent. Acknowledgements, handshakes and silent dials are all reckoned at their worst |
| about 12% | Hubs' headroom, 3 KB each, of which 2 KB is kept for a handshake and for acknowledgements |
| about 5% | The pool's reserve for moves, its longer minute, and absent hubs' parts |
| 5% | The margin |

The second could be had by reading the kernel's counts. That is not built. The margin stays, since nothing counts retransmissions.

**The pool's burst** trades recovery against the echo. With `traffic --hubs 4 --profile flood --seconds 200 --warm-up 0`, the
oldest coverage was 20.3, 18.3 and 18.3 s for bursts of 30, 20 and 12 s; and 29.9 s for 30 if each tick paid a sixteenth, not a
quarter. At the chosen 24 s, `bench flood --hubs 40 --seconds 120` had 23.1 s, and a worst minute of 1.55%.

## The first minute

`bench calm` missed 120 bytes/s on the uplink, and `bench thrash` 0.8% in its worst minute, both by what a start costs.
I recorded every message of a start, and coded them again with each line of the codec charged for its bits.

| Tried | Bytes | Kept |
|---|---|---|
| Numbered sensors' names counted on, and sets of sensors guessed from the last query that grouped alike | A welcome 1,082 to 947; a hub's charters a fifth less | Yes |
| The likelier bit at the low end of the range, and a flag for a confirmation that has not moved | A pulse 2.5 to 1.9, and 1 once it is learned | Yes |
| Silent sensors in an opening coded as in a report | 75 to 54 | Yes |
| Delayed acknowledgements set on the listener | One packet less in each handshake | Yes |
| New depots looked up every 600 ms | 131 lookups to 94 | Yes |
| A first value coded as a repeat of an earlier one | 2,856 to 2,860. The mixer had learned that by itself | No |
| Eleven other settings of the mixer | About 1% at best. A table four times the size saves 4% of a charter | No |
| A claim that waits to share a packet | It cost more: the kernel then acknowledged every segment of the charters | No |
| `lend=50` | 1 byte/s off the uplink in `traffic`, for three times the rebalancing | No |

| `--hubs 40` | Before | After |
|---|---|---|
| `calm`, uplink in bytes/s | 120.2 | 119.3 (seed 1, before the flag), 119.3 (`--seed 77`) |
| `thrash --seconds 45` or `60`, worst minute | 0.794%, 0.814% | 0.769%, 0.776% |

**The uplink's margin is still under 1%.** Of the 119, headers are 100: a report, a pulse and an acknowledgement in every beat.
Bytes count from launch and seconds from the load, so a machine that starts the fleet slowly can still miss.

## What it costs, and what is left

[Later work](running-short.md) mended most of the second and fourth of these.

- A hub's own burst fell from about 14 KB to 9. A larger recovery waits for a refund, which takes up to half a second.
- The worst recoveries follow a second change of leader within a minute, when the pool is already empty.
- The pool's minute stands still while there is no leader, since only ticks are safe to count.
- A new leader cost about 200 KB in all, because every link's models started cold and charters were then sent whole.
  [Both are mended since](../cold-links.md).
- A stale depot's last hub is named as `throttled` if the hub that it waits at is. I had hoped to remove that. But a depot
  can be stale, for a throttled hub's sake, at the moment when it moves, so the label is what keeps promise 6 then.
