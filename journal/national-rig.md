# A rig for the national fleet

**Problem.** The [national fleet](national-workload.md) has 30,000 depots under 100 hubs. Work on speed needs to run it on one machine of 32 cores and 125 GB, and to know that what it times is the product.
The older `scale` has no stores, no delays and no check of values. It runs hubs and their depots on the same threads, so its recoveries timed the lab.

All figures are single runs of a **development build** (`opt-level = 1`), at low priority, on 32 cores with a load of 30 to 70. Trust processor times and bytes, and not wall times. No release build was measured.

## What a depot costs

One hub's share is 300 depots, 70,000 sensors and 2,500 readings a second at peak, under 1,000 queries and 50 rules. Cores are from the threads' clocks and `perf`, and memory from `heaptrack`.

| | Cores | MB |
|---|---|---|
| 300 real `Depot`s with logs in memory | 0.11 to 0.17 | 510 |
| ... the wire coder, records included | about a tenth | about 60 |
| ... evaluating and making reports | 43% | 83 |
| ... copies of the evaluator, kept until the root confirms | 10% | **258** |
| ... intake and the log | 11% | 24 |
| ... making up readings; the rig's links | 2%; 2% | 24 |
| Their hub and its store | 0.14 to 0.18 | 165 |

We had guessed that the coder was half of a depot, as it is in a storm of small ones. Here a report walks all of a depot's sensors, of which few have read.

## Options, at 100 hubs

These are the figures above, multiplied. Only the first two were run, and at far fewer hubs.

| Depots are | Their cores | Their GB | Against it |
|---|---|---|---|
| Processes | up to 0.005 each | up to 0.04 each | 30,000 processes, and 180,000 sockets. It is `bench`, which is for one hub |
| **Real state machines, with the coder** | 11 to 17 | 53 | It only just fits |
| The same, passing structures | 10 to 15 | 47 | It needs a second path through depot and hub. It also takes decoding off the hub, whose cost that really is |
| 200 templates, each standing for 150 | about 2, for coding | about 7 | A second implementation of sessions, rebases and fetches, to be kept true while the protocol changes. Alike depots also change all at once |

We chose the second. It has no protocol of its own, so a wipe is a real rebase and a real fetch from a real store. `stale_after` and every saving in the depot will reach it unaided.

**Whether it fits is arithmetic, and the margin is thin.** With hubs, the process takes 0.7 to 0.9 GB for each hub when calm, and 1.1 after faults. Logs and the record add about 15 MB a minute for each.
So the full size needs 80 to 110 GB, and 25 to 35 cores in this build, of which half are today's hubs. The first two of the next steps are its margin.

## Other choices

- **Hubs are threads.** As processes they would need 90,000 sockets in the lab, which may have 20,000 files here. So no hub pays for TLS with its depots, and `national/hub.rs` repeats the daemon's loop.
- **Loss is delay.** A lost packet holds its stream for 350 ms, and a SYN for 1 s, doubling. There is no congestion window and no cap on bandwidth. The seed fixes each node's draws, but threads decide which packet gets which.
- **The trace says which readings are repeats,** so counts do not rest on the depot's word. Values go to the black-box checker after the run: 19,000 rows of 13 snapshots took 8 s at two hubs.
- **Each sensor starts with one reading.** Otherwise `latest` would fill for ten minutes. Readings are held back for as long, so a run of 4 minutes had 1.5% late or repeated, and not 5%.
- **A wiped depot's count may be short** only while its coverage ends between the wipe and the receipt for all that was sent again. Values are checked after that.

## What went wrong

- A hub's depots all report at once. With 300 on a thread, the last was 130 ms late when calm and 900 ms in a storm. Now they are dealt over up to as many threads as there are cores.
- We thought that a busy machine would show as late depots. At eight hubs the depots were 119 ms late at p99, while a hub was 17 s behind on 0.22 of a core: the scheduler starves busy threads first. So each phase now gives the kernel's `starved_fraction`.
