# Founding a national fleet

**Status.** It stands.

**Problem.** 30,000 depots and 7 million sensors could not be founded. From 18 hubs a query had too many groups, and at about 4.7 million sensors the catalog outgrew one entry of the roots' log.
Each refusal took two minutes. So we went through everything that grows with the fleet.

| What grew | It was | Now |
|---|---|---|
| A query's groups | 5,000, because every hub may report every group | A group by `depot` or `sensor` is at one depot, so one hub reports it. No limit by `depot`, and 200,000 by `sensor` |
| The catalog in the roots' log | One entry, of at most 60 MiB | Parts of 1 MiB, so a heartbeat waits behind no more than that. The national fleet is 59 |
| Snapshots and backups | Each sensor spelled out | What sensors share in memory is written once, and a name only as far as it differs from the last. A snapshot is 77 MB |
| A depot's note | A list of sensors for each measure, so one percentile over 20,000 sensors was refused for the whole fleet | Each list once |
| A request that changes the fleet | The whole fleet | [The difference](editing-by-difference.md) |
| The history's first entry | 22 MB, to every hub at once, ahead of any config | 13 MB, and it trickles |
| Archiving an edit | A replay of the whole history | The hub keeps the replayed catalog for an hour |
| Sensors' homes after a restore | The roots listed every name in one tick, for one message of at most 128 MiB | The hub looks up, in its own history, only the sensors that the archive has moves of |

The stated limits are 100,000 depots and 20 million sensors.

## The first entry trickles

Hubs' acknowledgements count against the traffic limit. Sent to 100 hubs at once, the first entry would use that up while every depot waited for its config.
Each root now sends it to one hub at a time, at 128 kB/s out of spare budget, and configs do not wait. A fleet whose acknowledgements take under 15 s of the limit is served as before.

**The price.** By that rate the first hub has the national history after 100 s, and the last after an hour or more. Until then a hub holds no change, and cannot archive the fleet. So the docs say to take a backup after founding.

## Figures

`benchmarks/founding`, on an idle 32-core AMD EPYC: three real roots of 8 cores each, with no hub running. "Before" is 57f7cebb, which refuses the national fleet. Lists are three runs.

| | Twenty times Coldway, before | After | Target | National, one run | Target |
|---|---|---|---|---|---|
| Founding, s | 21.9, 22.1, 22.6 | 10.5, 9.8, 10.7 | 10: **missed** | 30.2 | 60 |
| Restart, s | 7.7, 7.4, 8.0 | 3.1, 4.0, 4.5 | | 6.1 | 15 |
| The leader's memory, MB | 924, 941, 1,038 | 663, 673, 710 | 700: **missed** | 1,718 | 6,000 |
| Its peak, MB | 1,444 to 1,552 | 938 to 1,014 | | 3,632 | |
| A backup, s | 2.7 | 2.0 | | 3.9 | |

Memory is before any report, which is why 663 MB counts as a miss. [Classes and packed outlines](cost-follows-the-change.md) gave most of the gain in time and memory. They landed together, and were not timed apart.

The example `fleet_costs` splits up the national founding:

| Step | s | Core-s | If 8 cores were full, s |
|---|---|---|---|
| Read the folder, and make the catalog | 16.4 | 23 | 2.9 |
| Check that each depot can take its layout | 2.7 | 18.6 | 2.3 |
| Apply the parts | 6.1 | 25 | 3.1 |
| Restore a snapshot, at a restart | 4.9 | 25 | 3.1 |

**Next.** Reading the folder is nearly serial, and over half of a founding. The search for repeated names alone takes 3.7 s, and could sort hashes on all cores.
