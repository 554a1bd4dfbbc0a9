# The root at scale: less work under its lock

**Status.** It stands.

**Problem.** The root had only ever met Coldway. The aim is twenty times that, with 1,000 queries, a lag p99 within 3 s,
and recovery within 1.5 times Coldway's. At five times the size, it fell far behind.

**Choice.** Work was moved out from under the lock on the root's state, or split into bounded steps.

**What decided it.** With 200 hubs and 1,000 queries, lag p99 fell from 33.4 s to 2.7 s, and recovery from 46.1 and
38.1 s to 0.44 and 0.91 s. **That did not yet meet the aim.** The root met it at five times with 300 queries, missed it
at ten, and could not be run at twenty. [Twenty times](twenty-times.md) came later.

## Method

`tiertrack-lab scale` starts real roots. Hubs and depots are the real state machines in one process. Hubs dial the roots
over real TLS; depots' logs are in memory and their links are queues with no delay. A hub crashes every 10 s, each depot
drops out once in two hours, and one screen streams every row. Every count shown is checked, and values are not. Made-up
reports would have been cheaper, but would have missed every feedback loop below. All figures are single runs with one
root, on a 32-core machine shared with other work (load average 30 to 130).

## Before and after

We ran `scale --hubs 200 --queries 1000 --tune limit=100 --warm-up 5 --seconds 20`, with the traffic limit lifted so
that it played no part. Both runs used the harness's first scheduler, which had a fault of its own (see below), so
compare them only with each other.

| | Lag p50 | Lag p99 | Recovery | Root cores | Root MB |
|---|---|---|---|---|---|
| Before | 6.1 s | 33.4 s | 46.1 s, 38.1 s | 0.70 | 1,785 |
| With the first four changes | 1.3 s | 2.7 s | 0.44 s, 0.91 s | 0.96 | 2,059 |

The root uses more processor afterwards because less of its work waits for one lock. The changes were made together, so
We cannot say what each was worth.

- **Allowances are reviewed in turns.** Reviewing a national cell consults every cohort, and a partial adoption reviewed
  all such cells at once. Now each tick reviews a bounded number.
- **Other threads encode configurations and syncs,** and heartbeats may overtake those messages. Reports are decoded
  without the state's lock.
- **Rows are made from a copy of the state,** and only for the queries that somebody is asking for.
- **Large parts of the state are copied on write,** so a snapshot or a sync no longer copies them under the lock.
- Later we added that, while the root is slow, a hub does not look up guests that have never been admitted anywhere,
  since their own hubs are asking too.

One option lost. For one hub's configurations at 1,000 queries the codec takes 52 ms and makes 40 kB; postcard with zstd
takes 4 ms and makes 98 kB. Acknowledgements of those bytes count as ingress, in what is already the worst minute.

## Growth

These runs had 300 queries and the real limit. Their arguments are in
[`simulated.csv`](../benchmarks/scale/simulated.csv). [Later figures](twenty-times.md#growth) are from real processes.

| Times Coldway | Root cores | Root MB | Ingress | Lag p99 | Recovery | Wrong counts |
|---|---|---|---|---|---|---|
| 1 | 0.11 | 290 | 7.1 kB/s | 2.1 s | 0.38 to 0.41 s | 0 of 48,804 |
| 5 | 0.40 | 1,290 | 29.8 kB/s | 2.2 s | 0.34 to 0.38 s | 0 of 257,794 |
| 10 | 0.71 | 2,512 | 46.8 kB/s | **3.1 s** | **0.86 to 1.18 s** | 0 of 580,636 |
| 20 | did not start | | | | | |

Ingress is the root's own estimate for its last minute, which here includes more or less of the start. At ten times the
harness took 4.7 cores, about all that the machine would give it, so the miss may not be the root's: a 40-hub run beside
a starting 200-hub one also took 0.94 to 1.14 s to recover. Three tries at 800 hubs never got every depot covered. The
harness needs about ten cores for that, so they prove nothing about the root either way.

## Wrong guesses

- We took starts of 55 to 92 s at 200 hubs for too many requests at the root, and the guest rule above comes from that.
  Most of it was the harness. Its hubs were tasks in one pool, and went to the back of the queue for every 4 kB that a
  root sent. With a thread for each pair, and a quieter machine, a start staggered over 10 s took 13 s.
- We expected layouts to be the first problem. They are most of the memory, but it was time under the lock that hurt.
- `nice` did not get the harness more of a busy machine.

## What remained poor

- With 1,000 queries a hub sends 0.95% of raw volume on a calm day. At 10 hubs and the real limit, three hub losses left
  a hub throttled, and lag p99 at 5.8 s.
- A change of queries recompiles every layout under the lock. At 200 hubs and 1,000 queries `--add-query` was answered
  after 3.1 s and ended the stream. At twenty times that will outlast the hubs' patience. Patching layouts [halved
  it](twenty-times.md#what-remained-poor).
- Founding twenty times Coldway takes 18 s, and the root was 5.7 GB before most depots had arrived.
- `tiertrack deploy` took 127 s for its 30,803 nodes, mostly syncing. Unit files are no longer synced; we did not time
  it again.
