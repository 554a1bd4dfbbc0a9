# Sharing a shortage of budget

> **Replaced.** Last present at 523ac1b. One traffic budget for the whole network, kept at the root, takes its place.
> The code called the skipping of beats "thrift".

**Problem.** Two hours of `bench chaos` had a lag p99 of 50 s and a worst recovery of 190 s, at a mean share of only
1.25% of the 2% allowed. [The pool](pool.md) was meant to prevent just this. Half-hour runs were far better, because
`chaos` keeps adding expensive queries.

**Choice.** Hubs sent no needless reports, and overdue hubs got a share of the pool. For three minutes after a change of
leader, if two thirds of the limit was charged, busy hubs skipped every other beat, to leave room for the next change.

**What decided it.** On a five-minute reproduction, lag p99 fell from 42 s to 6.7 s, and the worst recovery from 174 s
to 11 s. The two steps that sent less did most of that, and the others only shared the shortage better.

## The steps

Each row is one run of `bench chaos --hubs 40 --seed 2027 --seconds 330 --more-queries 35`, on 10 cores of a busy
machine. None had a violation. **Differences of a second or two are within what the machine's load did.** Steps 4 and 5
also have the fixes to [held rows](../held-rows.md) and to idle links that were made meanwhile. A *recall* sends a guest
depot back to its home hub.

| Design | Lag p99 | Recovery: p90, worst | Waived by `throttled` | Stale too | Steady share |
|---|---|---|---|---|---|
| With the limit at 10%, to see the demand | 2.7 s | 2.2, 5.8 s | 0 | 0 | 1.62% |
| Before (31f7bd0) | 42 s | 32, 174 s | 77% | 30% | 1.31% |
| 1. No needless reports; drafts; recalls put off | 23 s | 12, 54 s | 62% | 12% | 1.28% |
| 2. Hubs skip every other beat near the limit | 21 s | 8.7, 52 s | 85% | 9.6% | 1.25% |
| 3. A share for overdue hubs; guests wait; recalls on time again | 15 s | 8.5, 28 s | 78% | 4.6% | 1.23% |
| 4. Reports [coded against their sync](../cold-links.md) | 6.5 s | 3.8, 25 s | 49% | 0.33% | 1.13% |
| …without the skipping | 8.4 s | 5.0, 15 s | 31% | 1.5% | 1.21% |
| 5. Lost refunds claimed again; smaller syncs and configurations | 5.3 s | 3.9, 9.8 s | 41% | 0.14% | 1.10% |
| …with gifts to the pool (3b96061, removed) | 5.7 s | 3.9, 11 s | 44% | 0.29% | 1.12% |
| **6. Skipping starts later, and only where a hub has used its own part** (kept) | 6.7 s | 3.4, 11 s | 31% | 0.30% | 1.14% |

## What was wrong

**Our first guess was that supply was short.** A third of the limit went unused, so we meant to read the kernel's byte
counts and charge less. But hubs were sending a report every 2.7 s on average while some waited 45 s, so the bytes were
there and went to the wrong place. Also, most of what the kernel's counts would give back is acknowledgements that
loopback does not send and a real path does.

| Found | Fix |
|---|---|
| **Moves took all of an empty pool.** Any hub that had looked up one depot came first for 5 s, and there always was one. A hub with 95 depots got nothing for 45 s | Overdue hubs got two fifths of an empty pool, one at a time, since half a report is of no use |
| **A report that did not fit went out slowly.** It was old when it arrived, and the next sync voided an eighth of those bytes | The hub encoded a draft, and threw it away if it could not pay for it |
| **Every sync and every grant caused a report.** These were a third of all reports' bytes | A sync with no news caused none. Near the limit, grants and new configurations waited for the beat |
| **A root outage of 1.3 s emptied six healthy hubs.** They found the new leader at 3.9 s, and their neighbours at 2.6 s | Guests waited 2 s after any 1.5 s with no root |
| **Refunds were lost with their link.** The root saw 6 KB of room at a hub that had none, and that hub took 22 s to send one adoption | On a new link the hub compared the two accounts, and claimed the difference |
| A long message was charged an extra acknowledgement for each chunk in which it was read | Chunks within 40 ms counted as one |

Skipping beats was a real trade. Those depots were 4 s old and not stale, and the time for which depots were stale fell
by three quarters. But more hubs were named as `throttled`, which waives promise 6 (progress). It was not done while the
roots were steady, because a fleet that simply needs 1.4% would then have had a lag of 4 s for ever.

## What failed

- **We put off recalls while budget was short.** Going home costs as much as leaving, so waiting seemed free. But
  budgets were equal, and eight empty hubs then sat on a fifth of them.
- **We let hubs give unused budget to the pool.** They gave 565 KB in one run, and nothing improved. Once needless moves
  had gone, few hubs had any to spare for long.

## What was left

[Two hours](../runs/two-hours.md) with the design of step 4 had a lag p99 of 4.7 s and a worst recovery of 37 s. **But
it broke promise 6 338 times,** for [another reason](../changing-queries.md).

Demand was still more than could be sent. Handshakes were a sixth of it, and a restart of all roots cost each hub three.
Recovery in the minutes after a change of leader was up to a beat slower than it needed to be.

**`flood` got worse.** Its oldest coverage went from 16 s to 19 s, in three runs each, against a target of 30. The
likely cause is that hubs took turns and waited until a whole report fitted. We did not separate the two.
