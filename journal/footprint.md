# Memory

## A depot's footprint

**Problem.** `bench storm --hubs 40` at 54cde13 showed a depot at 20.9 MB, against a target of 20. `/proc/PID/smaps` of
a running depot showed why. It had written to 2 MB. The other 17 MB were pages of the program and of libc, 13 MB of
them code. One program holds every role, and Linux maps the neighbours of each page that is touched, so a depot is
charged for two thirds of all the code, the SQL parser's included. Smaller caches could not have helped.

| Release profile | Code and constants (`size`) | Depot's peak in `bench calm --hubs 1 --seconds 45` |
|---|---|---|
| Cargo's default | 26.3 MB | 20.1 MB |
| Fat LTO, one codegen unit | 18.0 MB | not run |
| **One codegen unit, libraries at `opt-level = "s"`** | 17.7 MB | 15.8 MB |

We took the last. It is as small as LTO, and does not optimise the whole program again on one core after every change.
Either build of `tiertrack` took 11 processor-minutes. Our own crates stay at level 3, and we then put `ring`,
`serde_json` and the checker's SQLite back there too, as a precaution. In three `calm --hubs 40` runs each, a depot
took 0.10 to 0.13% of a core afterwards and 0.10 to 0.12% at the [baseline](baseline.md), and 14.7 MB against 17.2.

**Not done.** Stripping changes nothing here, because debugging information is never mapped.

The figure is resident size, so it counts pages that all depots on a machine share, and it varies with the kernel.
The runs at 40 hubs were on Linux 6.18, and those in the table on 7.3.

## Why chaos doubled a root

**Problem.** A calm root took 282 MB and a hub 40, but under `chaos` they reached 531 to 932 and 129. We suspected snapshots,
the Raft log and links' coding models. It was none of those: `heaptrack` on a root started from a copy of a busy one's disk
showed 92 MB of layouts and 17 of log, and the snapshot is 3 MB. In [`benchmarks/soak`](../benchmarks/soak)'s samples a root
went up by 120 MB at once, early in the run, and never came down. That is a change of queries, which built a second set of
layouts beside the first, out of two million small lists, and glibc kept the pages afterwards.

`benchmarks/soak BIN OUT chaos --hubs 40 --seconds 240 --seed 300`, one run each:

| | Root's peak | Mean root at the end | Hub's peak | Mean hub at the end |
|---|---|---|---|---|
| Before (d849e5c)† | 513 MB | 450 MB | 133 MB | 39 MB |
| [Trim the heap](../crates/tiertrack/src/heap.rs) every 5 s; keep a measure's lists in place | 373 MB | 203 to 257 MB | 111 MB | 27 to 30 MB |
| No spare room in a hub's layouts and tables; free each old layout as it is replaced (d8a723c)† | 326 MB | 217 MB | 101 MB | 31 MB |

† Built with 16 codegen units, which adds 3 MB to every process. The last row has other changes too, among them
[tracks in arrays and revised layouts](root-at-scale.md). We did not try another allocator: one more C library in every depot
seemed a poor trade for what one call does.

**A hub is 15 MB and about 0.26 MB for each depot that it serves.** In a six-hub network with five killed, it went from 27 MB with
38 depots to 75 with 225, peaked at 86 during query edits, and was 47 once the guests had gone home. A third of that is each
link's coding counters, an eighth its layout, and a sixth its tables of keys. So a hub passes 100 MB at about 300 depots, and
sooner under dearer queries: in the two-hour run it was nearer 0.45 MB a depot. `chaos` makes the largest hub 130 depots, and then sends it guests. Smaller counters would save
memory at the cost of uplink, which has no room to spare, so we left them.

## Two hours of chaos

The command, the plot and the figures are in [BENCHMARKS.md](../BENCHMARKS.md#two-hours-with-faults). It ran at 6c0dd9e, so it has
the heap trimmed, but still holds two sets of layouts during a query edit. It missed on the hub, the root and flatness,
and broke promise 6. No value was wrong. Checking its record took 8 minutes on about 11 cores.

**It found a fault that no shorter run had.** At 3,687 s and again at 5,075 s the schedule killed all three roots and soon
restarted them. New processes found their ports in use, and exited: the second time, all three. A killed process closes its sockets only after its memory
is freed, and on busy cores the restart came first. Our tests wait until a killed node is gone, so they could not meet this.
The lab restarts nothing that dies by itself, so the control room stayed down until the schedule happened to restart the roots.
In all, roots met it seven times, hubs six, and a depot once, on its log's lock.
Nodes now try for 5 s to take their ports, and a depot its log. That has a test, but no long run.

**Is the growth a leak?** The numbers of queries (about 300) and rows (about 8,000) and the snapshot (3 MB) stayed level, so we
first thought so. But a root that had run for 84 s was as large as one that had run for 529. So we started roots under
`heaptrack`, from copies of the run's disks:

| Minute | 0 | 26 | 58 | 85 |
|---|---|---|---|---|
| Layouts, MB | 74 | 92 | 109 | 108 |

That is the workload: `chaos` replaces generated queries with its own, which evidently make more measures. It accounts for
35 MB of the 80 by which the mean root grew between the first minutes and the end of the first hour, and for as much again during each edit. We did not measure the rest.
Nor did we find what took the root to 744 MB after the long outage.

## Hub losses, with fixed queries

`benchmarks/soak BIN OUT reparent --hubs 4 --roots 3 --seconds 4200 --seed 702` at d8a723c killed a hub every 50 s for 70 minutes,
with no violation. From the second ten minutes to the last, the mean depot went from 17.6 to 17.7 MB, the mean hub from 29.5 to 29.6,
and the mean root, which keeps the settled windows, from 47 to 51. That build had 16 codegen units.

An earlier run agrees. `bench reparent --hubs 4 --seed 21 --seconds 3900` was, at 902550e, before the
smaller heap for the root: a hub killed every 50 s for 65 minutes, on a busy machine. It had no violation, and the worst
recovery was 0.79 s. From the second tenth of the run to the last, the largest depot went from 17.8 to 18.0 MB, a hub from
41.3 to 42.1, and the root, which keeps the settled windows, from 67.1 to 72.7. One depot peaked at 22.3 MB.
