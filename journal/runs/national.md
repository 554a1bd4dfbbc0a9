# Runs of the national fleet

**The target is missed.** The whole fleet starts and runs calmly on a quiet host, but faults and edits then break promise 6.

## The whole fleet

`tiertrack-lab scale --workload national --hubs 100 --queries 1000 --roots 3 --stagger 120`, at peak, in release builds on a virtual machine of 32 cores. There were three runs after [the changes to hubs](../a-hubs-running-cost.md).

- **On a quiet host** (the change that is now c4b0ab30), the last depot on the 10 s rule was current 18 s after the last was switched on. There were 915 moves, and 14 depots were stale with no throttled hub or history to excuse it, which breaks promise 6.
  We cut the run off during its edits, so its values were not checked. When calm it left only 8 to 10 cores idle, and `starved_fraction` was 0.26.
- **On a busy host** (a0bce9e4), the machine's cores waited 2,973 s for the host's, against 201 s in the other. It never finished starting: 14 depots were not current after 150 s, the four least covered all at the largest hub, and 3,145 had been stale with no excuse.
  No count or row was wrong, in 60 million readings and 23,727 rows. This was to be the run with the faults.
- **On a quiet host again** (e8bc40b1), it was current in 2.9 s, with 2 moves and none turning stale. It went through `calm`, `leader`, `hub` and `outage`, and we cut it off during `wipe`, before its values were checked. No count or receipt was wrong.
  In the three faults 1, 5 and 974 depots were stale with no excuse, and `starved_fraction` was 0.23 to 0.35. So we cannot part the rig from the product.

The table is of that last run, but for the edits. The floors are arithmetic. The bottlenecks are read from each phase's costs, and were not traced. Figures marked † are from [half of the fleet](#half-of-the-fleet), in an earlier build.

| | Target | Measured | Floor | Bottleneck of a miss |
|---|---|---|---|---|
| Founding | 60 s | 33 s | Not worked out | |
| A root's restart | 15 s | **21 s.** 8.2 s† | 9 s on 8 cores, for the 70 core-seconds that it used | It compiles every outline again, on a machine with few cores idle |
| Lag p99 | 3 s | 2.8 s | 2.1 s: a beat and the links | |
| The leader when calm | 2 cores, 6 GB | 0.98 cores, 2.1 GB | Not worked out | |
| Ingress | 2% | **2.05%.** 1.34%† | Not worked out | That minute includes some of the start. The first run had fallen to about 1.7% |
| The largest hub dies | 3 s; 6 s for the last | **7.8 s for both,** and 3.3 s for half | 1.4 s | 2,756 moves on a full machine: depots ran 1.2 s late at p99, and hubs 0.5 s |
| The leader dies | 3 s | **3.06 s,** and 2.1 s for 99.9% | 0.9 s of silence before an election | Depots ran 0.7 s late at p99 |
| A third return after 12 hours | 30 s, and no other stale | Not run. After 20 seconds: 27 s, and **1,002 others were stale** | Not worked out | Depots ran 1.5 s late at p99, and 2,228 moves added to that. For 12 hours, the rig's logs are in memory |
| 1% are wiped or put back | Each reading counts once | It did†. No clone was run | | |
| A query is added; 1,000 sensors are edited | 1 s, and none stale | **Missed.** 2,767 were stale at once, and 58 to 77 hubs throttled. Answered in 0.7; **3.3 s**† | A round trip for each depot | Every depot opens a new session. That took all but one core, and hubs were called down about 100 times. The 3.3 s was not profiled |
| A clinic's link | 10 MB a month | See [quiet depots](../quiet-depots.md) | 5.0 MB | |

**Loggers' memories make any overload last.** About 13 depots a second are sent one, and each such report is a backlog, which waits up to a minute for spare budget. A hub stages one at a time.
After the edit, ingress rose past 65% of the limit, and 140 to 1,070 depots were stale with no hub throttled. The contract excuses those that have such history. This is from reading the code: no such depot was traced.

**The clinic's 312 s was probably the rig's.** It counted a depot as recovered only if a report was seen within 3 s, and 312 s is three paces. A quiet depot now has its `stale_after` more.
At 4 hubs, in a development build, the clinics of a hub that stayed dead were current elsewhere in 22 s, and all went home.

## Twenty times Coldway

[The first runs](#the-first-runs) have its figures.

### Where the leader's time goes

One profile of 12 s at 100 hubs of Coldway's kind, an eighth of that size, begun 8 s after the start. The leader used 0.30 cores.

| | Share |
|---|---|
| Compiling and coding configs for standbys | 35% |
| Raft, its TLS and its log | About 25% |
| Applying commands; of which reports | 9%; 5% |
| Judging alarms | 5% |
| Decoding reports | 5% |
| One screen | About 5% |

Standbys' configs go at 128 a second, so 30,000 take four minutes, and **every figure for the leader's cores at this size includes them.** The rest is flat, so there was no cheap win.
A few small reports are now decoded without waking other threads, which was not timed by itself.

## The question for more machines

With real processes that have cores and disks of their own, does the whole fleet start, and do edits leave it fresh? **It is not answered.**
The plan is 21 machines of 8 cores: three roots, one for the largest hub, three for the other hubs, and fourteen for depots. `tiertrack deploy` wrote its 30,103 nodes in 51 s, and `tiertrack up --plan` runs each machine's share.

## Next steps

1. Run the faults at the full size on a quiet host, and answer that question.
2. Move no depot that is only overdue while a crowd is. Let a backlog of one piece go without spare budget.
3. Let a depot take a new version of the fleet, or a new query, without a new session.
4. Send standbys amendments, and not whole configs.

## The first runs

Each is one run of `tiertrack-lab scale --workload national --queries 1000 --roots 3`, in a release build of ebb7d655, on 32 cores that ran nothing else. None was alternated with an older build.

### The whole fleet did not finish starting

It was founded in 39 s, and its depots were switched on over 120 s. Two minutes after that, 4 were not current, so the run stopped. By then 91 hubs had been throttled, and there had been 4,380 moves. No count or row was wrong.
A run of e4c22416 on a busy host left 1,037 depots behind.

The rig was 2.5 s late at p99, and one thread lacked a core for half of the time. So we cannot part the rig from the product. We suspect that moves and throttling feed each other. A bug in those four depots is not ruled out.

An earlier run had 14,859 violations. Its checker held quiet depots to 10 s, which gave 4,679 at 8 hubs, and none once it was mended.

### Half of the fleet

No violation in 63 million readings and 405,000 rows. `starved_fraction` was 0.08 to 0.26, which is too high to trust the times fully. Values were not checked after the wipe.

| | Target, for the whole fleet | 50 hubs |
|---|---|---|
| Founding; a root's restart | 60; 15 s | 16; 8.2 s |
| Lag p99 | 3 s | 2.7 s |
| The leader | 2 cores, 6 GB | 0.30 cores, 952 MB |
| Ingress | 2% | 1.34% |
| The largest hub dies, with 2,167 depots | 6 s for the last | 2.5 s |
| The leader dies | 3 s, and 303 for clinics | 2.4 s, and **312** |
| A third return | 30 s, after 12 hours | 5.7 s, after 20 **seconds** |
| 1% are wiped or put back | Each reading counts once | It did, in 18 s |
| A query is added; 1,000 sensors are edited | 1 s, and none stale | 0.7 s; **3.3 s. 3,664 depots turned stale** |
| 100 streams and 2,500 views | | Lag p99 2.6 s, and 58 kB/s a stream |

In the edits, hubs fell 7.6 s behind, and there were 2,501 moves. Probably all their depots take new configs at once.

### Twenty times Coldway

Two runs of 32c67428. All four targets are missed, and only founding, moves and memory show a gain.

| | f9d8a73c, from earlier runs | Now | Target |
|---|---|---|---|
| Every depot returns | 16 to 24 s | 11 and 17 s | 5 s |
| Moves | 1,500 to 2,700 | 164 and 173 | None |
| Founding | 38 to 42 s | 10.6 to 10.8 s | 10 s |
| The busiest root | 1.1 to 1.4 cores, 2.3 to 2.8 GB | 1.1 to 1.2 cores, 1.8 to 2.0 GB | 0.3 cores, 700 MB |
