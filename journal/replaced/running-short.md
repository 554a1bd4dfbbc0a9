# Running short gently

**Problem.** Two hours of `bench chaos` had a lag p99 of 50 s and a worst recovery of 190 s, at a mean share of 1.25% of the 2% allowed.
Half-hour runs were far better, so it took two hours to see. [The pool](pool.md) was meant to prevent just this.

## Seeing it in five minutes

`chaos` keeps adding dear queries, so `--more-queries 35` starts with them. Every run below is
`bench chaos --hubs 40 --seed 2027 --seconds 330 --more-queries 35`, once, on 10 cores of a busy machine, with every message to the root logged.
None had a violation. **Differences of a second or two are within what the machine's load did.**

| Design | Lag p99 | Recovery: p90, worst | Waived by `throttled` | Stale too | Steady share |
|---|---|---|---|---|---|
| With the limit at 10%, to see the demand | 2.7 s | 2.2, 5.8 s | 0 | 0 | 1.62% |
| Before (31f7bd0) | 42 s | 32, 174 s | 77% | 30% | 1.31% |
| 1. No needless reports; drafts; recalls put off | 23 s | 12, 54 s | 62% | 12% | 1.28% |
| 2. Hubs skip every other beat near the limit | 21 s | 8.7, 52 s | 85% | 9.6% | 1.25% |
| 3. A share for overdue hubs; guests wait; recalls on time again | 15 s | 8.5, 28 s | 78% | 4.6% | 1.23% |
| 4. Reports [coded against their sync](../cold-links.md) | 6.5 s | 3.8, 25 s | 49% | 0.33% | 1.13% |
| …without the skipping | 8.4 s | 5.0, 15 s | 31% | 1.5% | 1.21% |
| 5. Lost refunds claimed again; smaller syncs and charters | 5.3 s | 3.9, 9.8 s | 41% | 0.14% | 1.10% |
| …with gifts to the pool (3b96061, removed) | 5.7 s | 3.9, 11 s | 44% | 0.29% | 1.12% |
| **6. Skipping starts later, and only where a hub has used its own part** (kept) | 6.7 s | 3.4, 11 s | 31% | 0.30% | 1.14% |

The first and the fourth steps, which send less, did most. The rest share a shortage better. Rows 4 and 5 also have the mends to
[held rows](../reparenting.md#rows-that-were-held-for-minutes) and to standby links that were made meanwhile.

## What was wrong

**My first guess was supply:** a third of the limit went unused, so I meant to read the kernel's byte counts and charge less. But hubs were sending a report
every 2.7 s on average while some waited 45 s. The bytes were there, and went to the wrong place. And most of what the kernel's counts would
give back is acknowledgements that loopback does not send and a real path does. That was not built.

| Found | Mend |
|---|---|
| **Moves took all of a dry pool.** Any hub that had looked up one depot came first for 5 s, and there always was one. A hub with 95 depots got nothing for 45 s | Overdue hubs have two fifths of a dry pool. It goes to one at a time, since half a report is of no use |
| **A report that did not fit trickled out.** It was old when it arrived, and the next sync voided an eighth of those bytes | The hub codes a draft on a copy of the model. If it cannot pay, it throws that away, and drafts again when it can |
| **Every sync caused a report,** and so did every grant. These were a third of all reports' bytes | A sync with no news causes none. Near the limit, grants and new charters wait for the beat |
| **A root outage of 1.3 s emptied six healthy hubs.** They found the new leader at 3.9 s, and their neighbours at 2.6 s, which was too soon for those to make guests wait | Guests wait 2 s after any 1.5 s with no root |
| **Refunds were lost with their link,** but stayed in the root's copy of the account. It saw 6 KB of room at a hub that had none, which took 22 s to send one adoption | On a new link the hub compares the two, and claims the difference |
| A long message was charged an extra acknowledgement for each chunk that it was read in | Chunks within 40 ms are one flight |

## Giving way early

A sliding minute has an echo: what a change of leader spends is missing for 60 s. Hubs used to report at full rate until their accounts were empty, so there was never
room for the next change. Now, for three minutes after one, a leader that sees two thirds of the limit charged has busy hubs skip every other beat. Their depots are 4 s
old and not stale.

This is a real trade. It cut the time for which depots were stale by three quarters, but more hubs are named as `throttled`, and that waives promise 6. We chose the fresher answers.
The last row gives some of that back, because the contract says that a named hub has used up its part.

It is not done while the roots are steady. A fleet that simply needs 1.4% would then have a lag of 4 s for ever.

## What failed

- **Putting off recalls while short.** Going home costs as much as leaving, so it seemed free to wait. But budgets are equal, and eight empty hubs then sat on a fifth of them.
- **Gifts.** So I let hubs hand unused budget to the pool. They gave 565 KB in one run, and nothing improved: once needless moves had gone, few hubs had any to spare for long.

## What is left

[Two hours](../../BENCHMARKS.md#two-hours-with-faults) with the design of row 4 had a lag p99 of 4.7 s and a worst recovery of 37 s. **But it broke promise 6 338 times,** for [another reason](../changing-queries.md), it turned out.

Demand in this run is still more than can be sent. Handshakes are a sixth of it, and a restart of all roots costs each hub three. Recovery in the minutes after a change of leader is up to a beat
slower than it need be, if no other change follows.

**`flood` got worse.** Its oldest coverage went from 16 s to 19 s, in three runs each, against a target of 30. Hubs now take turns and wait until a whole
report fits, which is the likely cause. We did not separate the two.
