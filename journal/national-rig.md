# A rig for the national fleet

**Status.** It stands.

**Problem.** The [national fleet](national-workload.md) has 30,000 depots under 100 hubs. Work on speed needs to run it on one machine of 32 cores and 125 GB, and to know that what it times is the product.
The older `scale` has no stores, no delays and no check of values. It runs hubs and their depots on the same threads, so its recoveries timed the lab.

All figures are single runs of a **development build** (`opt-level = 1`), at low priority, on 32 cores with a load of 30 to 70. Trust processor times and bytes, and not wall times. No release build was measured.

## What a depot costs

One hub's share is 300 depots, 70,000 sensors and 2,500 readings a second at peak, under 1,000 queries and 50 rules. Cores are from the threads' clocks and `perf`, and memory from `heaptrack`.

| | Cores | MB |
|---|---|---|
| 300 real `Depot`s with logs in memory | 0.11 to 0.18 | 510 |
| ... the wire coder, records included | about a tenth | about 60 |
| ... evaluating and making reports | 43% | 83 |
| ... copies of the evaluator, kept until the root confirms | 10% | **258** |
| ... intake and the log | 11% | 24 |
| ... making up readings; the rig's links | 2%; 2% | 24 |
| Their hub and its store | 0.10 to 0.18 | 165 |

We had guessed that the coder was half of a depot, as it is in a storm of small ones. Here a report walks all of a depot's sensors, of which few have read.

## Options, at 100 hubs

These are the figures above, multiplied. Only the first two were run, and at far fewer hubs.

| Depots are | Their cores | Their GB | Against it |
|---|---|---|---|
| Processes | up to 0.005 each | up to 0.04 each | 30,000 processes, and 180,000 sockets. It is `bench`, which is for one hub |
| **Real state machines, with the coder** | 11 to 18 | 53 | It only just fits |
| The same, passing structures | 10 to 16 | 47 | It needs a second path through depot and hub. It also takes decoding off the hub, whose cost that really is |
| 200 templates, each standing for 150 | about 2, for coding | about 7 | A second implementation of sessions, rebases and fetches, to be kept true while the protocol changes. Alike depots also change all at once |

We chose the second. It has no protocol of its own, so a wipe is a real rebase and a real fetch from a real store. `stale_after` and every saving in the depot will reach it unaided.

**Whether it fits is arithmetic, and the margin is thin.** With hubs, the process takes 0.7 to 0.9 GB for each hub when calm, and up to 1.4 after faults. Logs and the record should add about 15 MB a minute for each.
So the full size needs 70 to 95 GB when calm, may pass 125 after many faults, and takes 25 to 35 cores in this build, of which half are today's hubs. The first two of the next steps are its margin.

## Other choices

- **Hubs are threads.** As processes they would need 90,000 sockets in the lab, which may have 20,000 files here. So no hub pays for TLS with its depots, and `national/hub.rs` repeats the daemon's loop.
- **Loss is delay.** A lost packet holds its stream for 350 ms, and a SYN for 1 s, doubling. There is no congestion window and no cap on bandwidth. The seed fixes each node's draws, but threads decide which packet gets which.
- **The trace says which readings are repeats,** so counts do not rest on the depot's word. Values go to the black-box checker after the run: 19,000 rows of 13 snapshots took 8 s at two hubs.
- **Each sensor starts with one reading.** Otherwise `latest` would fill for ten minutes. Readings are held back for as long, so a run of 4 minutes had 1.5% late or repeated, and not 5%.
- **A wiped depot's count may be short** only while its coverage ends between the wipe and the receipt for all that was sent again. Values are checked after that.

## What went wrong

- A hub's depots all report at once. With 300 on a thread, the last was 130 ms late when calm and 900 ms in a storm. Now they are dealt over up to as many threads as there are cores. With cores to spare, p99 was then 21 ms, and 64 in a storm.
- We thought that a busy machine would show as late depots. At eight hubs the depots were 119 ms late at p99, while a hub was 17 s behind on 0.22 of a core: the scheduler starves busy threads first. So each phase now gives the kernel's `starved_fraction`.

## Where each size stops

| Hubs | The largest | Founding | Then |
|---|---|---|---|
| 1 | 300 depots | 3 to 5 s | Every phase that one hub allows |
| 2 | 518 | 4 to 8 s | Every fault. After the edits, neither of two runs settled within 50 s: depots kept moving between the hubs |
| 4 | 711 | 8 to 12 s | Three runs never finished starting. Hubs fell 6 to 18 s behind, with `starved_fraction` at 0.26 to 0.65 |
| 8 | 956 | 16 to 38 s | Likewise in two runs, by 20 s |
| 17 | about 1,330 | 97 s, starved | The largest that founds. It was not run further |
| 18 to 100 | up to 2,993 | Refused, after 23 s at 18 and 115 s at 100 | `warm_dairy_by_depot` has over 5,000 groups, and at 100 others do too. `--queries 99` leaves those out |

**Four and eight say little about the product,** since the busiest thread lacked a core for up to two thirds of the time. Run them on an idle machine first.
`stale_after` is not built, so clinics report at every beat like the rest. That is five sixths of the reports in every figure here.

## Today's figures

| | Target, at 100 hubs | 1 hub | 2 hubs: with 300 depots to a thread; with 40 |
|---|---|---|---|
| A root's restart | 15 s | 2.7 to 3.9 s | 1.4 to 1.7; 1.8 to 2.7 s |
| Lag p99, calm | 3 s | 2.6 to 3.1 s | 2.8; 3.5 s |
| The leader, calm | 2 cores, 6 GB | 0.06, 79 MB | 0.07, 128 MB; 0.08, 120 MB |
| Ingress, of the readings sent | 2% | 0.72% | 2.8; 4.2%, but those minutes include the start |
| The largest hub dies | 3 s, and 6 for the last | | 7.1; 2.4 s. All were home 34; 37 s after its return |
| The leader dies | 3 s | 1.3 s | 1.1; 0.9 s |
| A third return, after 12 to 15 **seconds** | 30 s, after 12 hours | 1.6 s | 2.5; 3.3 s. No other was stale |
| 1% are wiped | Each reading counts once | It did, in 2.7 s | It did, in 6.0; 6.7 s |
| A query is added | 1 s | 2.0 s | 0.7; 1.4 s |
| 1,000 sensors are edited | 1 s | 12 s | 4.9 s; refused with 422, while starved |
| A stream of three queries, with gzip | | 4.6 kB/s | 9.9 kB/s |

No run had a wrong receipt, count or row. When we made gateways send one sensor of each depot 9 °C warmer than their record, 97 of 408 rows were caught, with every count still right.

`bench calm --workload national --hubs 1 --seconds 45` had no violation in 180,000 rows, and missed its gate with a lag p99 of 6.2 s. `bench chaos` for 60 s, with 13 faults, passed.

## Next steps

1. Measure a release build on an idle machine, from 4 hubs up to 17.
2. [A depot's own cost](a-depots-own-cost.md) has been cut. If the full size still does not fit, build templates for the clinics.
3. Have the hub's daemon share its loop, its store's thread and its archiver with the rig. Until then there is no archive here, so "settled and archived" cannot be timed, and a change to the daemon's threads must be made twice.
4. An outage of 12 hours. That is 3.6 billion readings at peak, and a log in memory takes about 100 bytes for each. It needs a log that draws old batches from the trace again.
5. Depots that are put back or cloned, and views of one depot, for which the API has no request yet.
6. One hub of real processes inside this fleet, under the whole checker. That would also check excursions.
7. Run the other workloads on this rig, and delete `scale/pair.rs`. It stays for now so that figures at twenty times Coldway can be compared.
