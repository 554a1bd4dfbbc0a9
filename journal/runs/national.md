# The first runs of the national fleet

Each is one run of `tiertrack-lab scale --workload national --queries 1000 --roots 3`, in a release build of ebb7d655, on 32 cores that ran nothing else. None was alternated with an older build.

## The whole fleet does not finish starting

It was founded in 39 s, and its depots were switched on over 120 s. Two minutes after that, 4 were not current, so the run stopped. By then 91 hubs had been throttled, and there had been 4,380 moves. No count or row was wrong.
A run of e4c22416 on a busy host left 1,037 depots behind.

The rig was 2.5 s late at p99, and one thread lacked a core for half of the time. So we cannot part the rig from the product. We suspect that moves and throttling feed each other. A bug in those four depots is not ruled out.

An earlier run had 14,859 violations. Its checker held quiet depots to 10 s, which gave 4,679 at 8 hubs, and none once it was mended.

## Half of the fleet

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

## Twenty times Coldway

Two runs of 32c67428. All four targets are missed, and only founding, moves and memory show a gain.

| | f9d8a73c, from earlier runs | Now | Target |
|---|---|---|---|
| Every depot returns | 16 to 24 s | 11 and 17 s | 5 s |
| Moves | 1,500 to 2,700 | 164 and 173 | None |
| Founding | 38 to 42 s | 10.6 to 10.8 s | 10 s |
| The busiest root | 1.1 to 1.4 cores, 2.3 to 2.8 GB | 1.1 to 1.2 cores, 1.8 to 2.0 GB | 0.3 cores, 700 MB |

## Next steps

1. Find what the last depots wait for at a hundred hubs. Whether the start settles when the rig has cores to spare is a question for more machines.
2. Pace the welcomes that follow an edit.
3. Profile the leader at twenty times Coldway. Applying reports is only a tenth of it.
