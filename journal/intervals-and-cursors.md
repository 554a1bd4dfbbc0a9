# Send intervals, and name places in the log

**Status.** It stands.

**Problem.** Two promises pull against a traffic limit of 2% of the raw readings. Every answer must be within its bound
over the data that it says it covers, and every logged reading must count exactly once, through any failure.

**Choice.** A report carries an interval that contains the true value, and hubs merge their depots' intervals. After any
interruption, the parent names a cursor, which is a place in the depot's log, and the depot recomputes its values from
there.

**What decided it.** In a model of Coldway, relaying each depot's values through the hubs cost 2.44% of raw volume,
which is over the limit, and merging them cost 0.55%. Replaying the raw readings of a 20-minute outage would use 27
minutes of the whole limit.

## What a report carries

| Option | Verdict |
|---|---|
| A value that is trusted to be within the sender's slice of the allowance (the usual filter in the literature) | The bound then rests on every node agreeing who holds how much allowance, at every instant, across crashes and moves. A mistake in that bookkeeping is a wrong answer that nobody can see. |
| Sketches that ignore repeats | Their error is probabilistic, and settled windows must be exact. |
| **An interval that contains the truth** | Chosen. The root can check the bound by itself. A mistake in allowances makes a row too wide, and it is then *held* at its last value and coverage, so it is late but never wrong. A width that has not changed costs almost nothing to encode. |

Windows that have ended do not travel as intervals, because a lost reading could hide inside one. They go up once, as
exact entries.

## Where the filtering happens

Before any code, a byte-counting model of Coldway (one seed, estimated encodings, no faults) gave these shares of raw
volume at a 2 s beat:

| Design | Calm | 300 volatile sensors |
|---|---|---|
| Every cell every beat | 8.9% | 8.9% |
| Hubs relay each depot's filtered cells | 2.44% | 2.64% |
| Hubs merge, exact changes only | 1.04% | 1.19% |
| Hubs merge, all allowance at the depots | 0.83% | 1.04% |
| Hubs merge and keep 70–80% | 0.55% | 0.67% |
| … and growing counters are predicted | 0.39% | 0.52% |
| Packets alone | 0.30% | 0.30% |

So hubs must merge, and packets then cost more than their contents. Each packet that the root sends makes the hub send
an acknowledgement, which counts as ingress. That is why we had the root answer a hub only every 4 s, and why anything
that can wait travels with that answer.

## How replay avoids counting twice

| Option | Why not, or why |
|---|---|
| Replay raw readings, and drop repeats by id | A 20-minute storm is 1.9 million readings, 27 minutes of the whole limit. |
| Number the deltas, and keep them until acknowledged | The depot must store what it sent, the hub must not forget what it merged, and a move has to reconcile three parties. |
| **The parent names a cursor, and the depot recomputes from its log** | Chosen. Nobody has to remember what was sent. Reconnecting, moving, restarting, adding a query and restoring a backup all take one path through the code, which begins with the parent's welcome. |

The price is that evaluation must be a pure function of the log, `for` clauses included, and that a depot which restarts
reads back as far as its open windows go (an hour for Coldway, a day at most).

## The root sends its copy down, and the hub sends what differs

In the first design a hub sent a full report, of about 1,060 cells, each time that it synchronised with the root. But
only bytes *towards* the root are limited. So a sync now carries the root's whole copy of the cohort *down*, and the hub
replies with what differs. A change of leader, a change of queries and a move then cost little more than an ordinary
beat, and the protocol needs no flag for a full report. The same trick would not pay on the cellular link, where both
directions are billed.

## Closing a stretch of the log without a write

A depot may not report "covered to T" unless nothing can be logged at or before T, even after a crash. Writing a record
to say so at each beat would add half again to its disk syncs. Instead, every write acts as a lease: the depot may
report up to 1.2 s past its last write, and after a restart it logs nothing within that time. With a batch every second,
no extra record is ever written. The cost is a wait of at most 1.2 s after a very quick restart.
