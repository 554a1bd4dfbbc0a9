# Sharing the limit through a refund pool

> **Replaced.** Last present at 523ac1b. One traffic budget for the whole network, kept at the root, takes its place.

**Problem.** Thirty minutes of `bench chaos` at Coldway's size [broke promise 6
(progress)](../runs/promises.md#thirty-minutes-at-coldway-size-failed) 1,345 times. Under [fixed budgets](governor.md),
hubs were throttled in 91% of answers and depots waited for minutes, while the worst minute used only 1.46% of the 2%
allowed.

**Choice.** Hubs owned 60% of the limit, in equal parts, and the rest was a pool. The root refunded a hub by moving
bytes that it had *already sent* from its account to the pool's. Every byte was in one account, so the sum was safe
whatever was lost or late.

**What decided it.** On one seed, violations fell from 250 to 0, and lag p99 from 113 s to 11 s and later 4.0 s. But
even in the tightest minute, only 69% of the limit was really sent.

## Where the bytes went

We logged everything that hubs sent in `tiertrack-lab bench chaos --hubs 40 --seed 2027 --seconds 330` at d849e5c.
Demand was about 13 KB/s of the 19.2 allowed, against 4 when calm.

| Reports | Acknowledging syncs and configurations | Handshakes | Other acknowledgements | Lookups | Adoptions and parking |
|---|---|---|---|---|---|
| 51% | 17% | 13% | 9% | 4% | 5% |

So half of it was not reports, and only reports were paced. They used up the budget, and the lookups and adoptions that
end a recovery waited behind them.

Two other options lost. The root could lend budget ahead as a lease, but a lease must expire on two clocks, and a paused
hub holds its lease for all that time. Or hubs could give up budget that they do not need, but that takes two phases,
and the hubs with budget to spare are often the dead ones.

## Five tries

Each row is one run of the same command. The machine was heavily loaded, and only the last run had priority, so **part
of the last row's gain is not the design's.** The first had an earlier, laxer checker.

| Design | Promise 6 broken | Lag p50, p99 | Worst minute |
|---|---|---|---|
| Fixed budgets (d849e5c) | 250 | 1.9 s, 113 s | 1.52% |
| A pool, the old pace, and syncs as differences | not judged | | |
| Reports slowed in proportion to what is left; the pool shared evenly | 34 | 2.6 s, 140 s | 1.25% |
| The pool shared by depots kept waiting | 0 | 5.4 s, 83 s | 1.31% |
| New configurations sent unasked, silent roots redialled slowly, 95% given out | 0 | 2.1 s, 40 s | 1.22% |
| Steady payments once the pool is half spent | 0 | 1.8 s, 11 s | 1.26% |

With `--hubs 4 --seed 113 --seconds 260`, which had failed, lag p99 went 107, 96, 56 and 23 s over four of those tries.
The last 40-hub run also showed wrong minima, from [an unrelated change](../runs/review.md#one-wrong-answer).

- **We expected the pool alone to be enough, and it made things worse.** Hubs sent less than before, and were silent for
  25 s at a time. In a sliding minute, an account that is spent in a burst is empty for a minute, and then comes free in
  a burst. So nothing was allowed to be spent to its end: a hub with under half of its burst left spaced its reports so
  that the rest would last 15 s, and the pool paid only a fraction of what it had.
- **Even shares were unfair.** Hubs with 30 depots reported every 3 s, while one with 119 waited 175 s to save up for
  one report. A hub's weight became its number of depots times the square of its last report's age.
- **The remaining violations were two bugs.** When a change of query voided the first report after an adoption, the
  second had no priority. And the root remembered the first throttled hub that had asked about a depot, and not the
  last.
- **Guessing a report's size from recent ones was not shown to help.** The one run with it had a lag p99 of 18 s,
  against 11 s without, and [two half-hour runs](../runs/promises.md#thirty-minutes-twice-passed) with it gave 12 s.

## Where the unused third was

Each row is one run of the same command, on a busy machine, and none had a violation. "Waived" is the part of depots'
time in which [`throttled` excused promise 6](throttled.md). **The last three rows also have changes to dialling and to
moves.**

| Design | Waived | Stale too | Lag p99 | Recovery p50, p90, worst | Worst minute |
|---|---|---|---|---|---|
| Short `throttled` messages, and the old pool | 53% | 2.2% | 10.3 s | 1.7, 6.3, 37 s | 1.32% |
| The root copies each hub's envelope; the pool is an envelope; the root names fewer hubs | 18% | 0.14% | 6.0 s | 1.1, 3.6, 15 s | 1.32% |
| **Less headroom, a pace of 4 s, shorter configurations** (kept) | 11% | 0.06% | 4.0 s | 0.8, 2.6, 14 s | 1.38% |
| The emptiest hubs weigh more, and are refunded sooner | 16% | 0.63% | 6.5 s | 1.0, 2.7, 16 s | 1.39% |

The last was run at a load of 50 to 80, against about 35, so it may be no worse. It was not shown to help, and is not
kept.

**The root was looking at the wrong number.** It refunded a hub whose *minute* was over 60% full. But what stopped a hub
was its envelope, which three handshakes and a sync emptied first. Such a hub got refunds of a hundred bytes, and stayed
throttled for 54 s. So the root came to keep a copy of each hub's envelope.

Two new seeds were gentler. `--seed 5151`, with the second row's design, waived 1.1%, with a lag p99 of 2.5 s and a
worst recovery of 5.7 s. `--seed 6263` at 072b351 waived 0.2%, with a lag p99 of 2.5 s, but **missed the target for
coverage, at 149 s**. One depot lost its disk as its hub was cut off, and had to wait for another of that hub's depots.

**We expected to use most of the unused third, and used little of it.** The gain came from paying the right hubs. This
is the tightest minute of the third row:

| Of the limit | |
|---|---|
| 69% | Really sent |
| 9% | Charged, but not sent. Acknowledgements, handshakes and silent dials are all reckoned at their worst |
| about 12% | Hubs' headroom, 3 KB each, of which 2 KB is kept for a handshake and for acknowledgements |
| about 5% | The pool's reserve for moves, its longer minute, and absent hubs' parts |
| 5% | The margin |

Reading the kernel's byte counts could have recovered the second row, but was not built. The margin stayed, since
nothing counted retransmissions.

The size of the pool's burst traded quick recovery against an empty minute afterwards. With
`traffic --hubs 4 --profile flood --seconds 200 --warm-up 0`, the oldest coverage was 20.3, 18.3 and 18.3 s for bursts
of 30, 20 and 12 s. It was 29.9 s for a burst of 30 if each tick paid a sixteenth of the pool and not a quarter. At the
chosen 24 s, `bench flood --hubs 40 --seconds 120` had 23.1 s, and a worst minute of 1.55%.

## What it cost

- A hub's own burst fell from about 14 KB to 9. A larger recovery waited for a refund, which took up to half a second.
- The worst recoveries followed a second change of leader within a minute, when the pool was already empty. [Running
  short](running-short.md) fixed most of that.
- The pool's minute stood still while there was no leader, since only ticks were safe to count.
- A new leader cost about 200 KB in all, until [new links started from what both ends knew](../cold-links.md).
