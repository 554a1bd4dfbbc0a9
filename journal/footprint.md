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
took 0.10 to 0.13% of a core afterwards and 0.10 to 0.12% at the [baseline](runs/baseline.md), and 14.7 MB against 17.2.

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
memory at the cost of uplink, which has no room to spare, so we left them [at first](#a-smaller-hub).

## Two hours of chaos: the first run, which failed

`chaos --hubs 40 --seconds 7200 --seed 701`, on 8 cores of a busy machine, is summed up in
[BENCHMARKS.md](../BENCHMARKS.md#two-hours-with-faults). It ran at 6c0dd9e, so it has
the heap trimmed, but still holds two sets of layouts during a query edit. It missed on the hub, the root and flatness,
and broke promise 6. No value was wrong. Checking its record took 8 minutes on about 11 cores.

| Minutes | 0 to 30 | 30 to 60 | 60 to 90 | 90 to 120 |
|---|---|---|---|---|
| Depot, MB: mean; peak | 14.3; 18.0 | 14.6; 18.9 | 14.8; 18.2 | 14.8; 18.0 |
| Hub, MB: mean; peak | 28; 98 | 31; 151 | 31; 151 | 32; 133 |
| Root, MB: mean; peak | 242; 456 | 278; 498 | 269; 538 | 283; 744 |

The largest hub was serving 284 depots. Some hub was throttled 98% of the time, and lag p99 was 214 s. The lab's "worst 60 s" of 4.92%
spans 228 s, in which the share was 1.3%. Other stretches read as up to 3.2%, and each that we looked at ends in a slow listing too.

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

**Why listing the byte counters took 169 s.** The lab then kept a counter for each pair of addresses, and moving depots had made
42,000 of them. f220d84 counts a depot under its own address, which bounds them at about 1,750. In an idle namespace `nft --json list set`
takes 0.03 s for 1,750 and 0.9 s for 42,000. We guessed that the injector's changes made a listing start again, but two changes a second
made no difference there, so the rest of the 169 s is put down to the overloaded cores, and is not proved. The lab now reports
`sample_gap_worst_ms`, so that a gap cannot pass unseen.

## A smaller hub

**Problem.** That run's hub took 0.45 MB a depot, where a fresh one took 0.26, and dearer queries could not explain it all.

**Links kept the layouts of guests who had left.** Both ends of a link to a hub remember each depot's last charter, to code the next
against. We had capped that at 256 and written that those in use cost nothing more. But a guest's stayed after it went home, and at the next
query edit the link became its only owner: by arithmetic, up to 13 MB at a hub and forty times that at the leader, until the link dropped. We found this by
reading, not in a profile, because our profiles were all of young processes. So "we found no leak" was too kind. A link now drops
them at the second sync.

For the rest we ran one hub under `heaptrack` in a network from `tiertrack up`, and killed the other hubs. One run each:

| Peak heap, MB | 225 depots, generated queries | 300 depots, 53 more queries like those of `chaos` |
|---|---|---|
| 7488646 | 60.5 | not run |
| a3f3637: a quarter of the counters for guests; no padding in tracks; a leaner review of slices; charters 48 at a time | 45.9 | 83.4 |
| df86eb4: measures share their rules and sets of sensors; a link's guesses are 64 bits wide | not run | 69.1 |

Of those 69 MB, layouts are 18, coding counters and weights 15, tables of keys 12 and tracks 9. TLS and read buffers, which we had
suspected, are under 3. The resident heap is about 6 MB more.

Smaller counters had been ruled out for their cost in uplink. That holds for a depot at home, but a guest is gone before a large table
has learned much. In `tiertrack-lab traffic --seconds 300 --fault kill` the mean uplink went from 110.0 B/s to 110.1 with a3f3637 and 110.2
with df86eb4, and a move's cost from 2,868 B a depot to 2,870 and 2,855.

**Not done.** One copy of each distinct measure for the whole fleet: 332,000 of Coldway's 423,000 are distinct. Turning guests away
from a full hub would bound its memory, but by slowing recovery, which matters more. So a hub's size still follows its depots.

**A depot's memory is its code.** One with 163 sensors peaked at 1.3 MB of heap through a 150 s outage and query edits. Under `chaos` a depot has 13.8 MB
of the program and libc mapped, and 2 to 3 MB of its own. The kernel's high-water mark for a few is 2 MB above any size that we sampled, and we did not find why. We could
unmap the start-up's pages to lower the figure, but they are clean and shared, so no machine would have more memory for it.

**At Coldway's size.** The first 480 s of the second two-hour run (a3f3637) had mean and peak roots of 188 and 322 MB, and hubs of 28 and 76.
`chaos --hubs 40 --seconds 480 --seed 702027` at 30c52f2, which includes df86eb4, had 167 and 267, and 26 and 66. The fleets are the same
but the faults are not. **That run failed**, on a machine with other work: 87 violations of progress, of which the one shown is 1.6 s of staleness under
a hub of 92 depots that was not named as throttled, and a coverage age of 131 s, at a depot that lost its disk and its hub and waited for that hub's other depots.

## The second two hours

It ran once, at a3f3637, so without df86eb4. The command and the verdict are in [BENCHMARKS.md](../BENCHMARKS.md#two-hours-with-faults):
hubs and roots stayed under their limits, a depot reached 20.1 MB, and promise 6 was broken three times. The lab had 3.3 GB at the end, and took about 10 minutes
on 10 cores to check its record.

**Leak or workload?** Every five minutes we fetched the queries and compiled them against the fleet. Every 20 s we read each hub's `/metrics`.

| Minutes | 0–10 | 10–20 | 40–50 | 60–70 | 70–80 | 90–100 | 110–120 |
|---|---|---|---|---|---|---|---|
| Measures in the mean layout, half way through | 303 | 311 | 361 | 311 | 349 | 376 | 385 |
| Mean root, MB | 191 | 206 | 234 | 213 | 214 | 224 | 244 |
| Mean hub, MB | 27.8 | 28.7 | 29.3 | 29.0 | 29.3 | 29.6 | 30.2 |

When the layouts fell back to 311 measures, the root fell back to within 7 MB of what it had been 50 minutes earlier, and the hub to within 0.3. So most of the
growth follows the queries. But `chaos` restarts roots and hubs too often to show a slow leak, and a root also keeps more settled windows as time passes.
Depots crept up by 0.4 MB, and one passed 20.

**The depot that waited.** d0860 came back from an old copy at 1,859 s and was reset only at 2,045 s, within a second of the return of d0864, a depot of
the same hub that had been dropped since 1,842 s. The hub had no fault in those minutes, though a root was killed at 1,846 s and all three at 1,889 s. It looks like
the wait that the contract allows after a hub's loss, taken when it was not allowed. That is a guess from the times alone, and it is not mended.

## Hub losses, with fixed queries

`benchmarks/soak BIN OUT reparent --hubs 4 --roots 3 --seconds 4200 --seed 702` at d8a723c killed a hub every 50 s for 70 minutes,
with no violation. From the second ten minutes to the last, the mean depot went from 17.6 to 17.7 MB, the mean hub from 29.5 to 29.6,
and the mean root, which keeps the settled windows, from 47 to 51. That build had 16 codegen units.

An earlier run agrees. `bench reparent --hubs 4 --seed 21 --seconds 3900` was, at 902550e, before the
smaller heap for the root: a hub killed every 50 s for 65 minutes, on a busy machine. It had no violation, and the worst
recovery was 0.79 s. From the second tenth of the run to the last, the largest depot went from 17.8 to 18.0 MB, a hub from
41.3 to 42.1, and the root, which keeps the settled windows, from 67.1 to 72.7. One depot peaked at 22.3 MB.

## A depot's peak, found

**Problem.** A depot had reached 22.6 MB in half an hour of `chaos` and 20.1 MB in two hours, and we did not know why.

**The 22.6 MB was not the release profile.** Those runs were built with 16 codegen units to save time, which adds 3 MB of code.

**The rest of the peak was a batch sent twice.** In the two-hour run the high-water mark jumped by 2 MB between 825 and 911 s, about when the
largest depots would first have filled a segment. To tell a duplicate from a conflict, the log indexed every reading of the segment, at 24 bytes each,
and let go at the next append, too soon for any sample to see. We sent a depot 60,000 readings, and then the last 116 again. Its high-water mark
rose by 1,616 KB. A [lookup](../crates/log/src/lookup.rs) now keeps only the readings that it was asked about, and the rise is 44 KB.
We had suspected backlogs, recovery of the log and the allocator.

**Most of the remainder is still code.** `/proc/PID/pagemap` showed 9.5 of 13.4 MB of it mapped, in long runs. The compiler orders generic
functions by name, so the root's lie among the depot's, and one touch maps 64 KB.

| One depot in `bench calm --hubs 1`, 12 s after launch | High-water mark, KB |
|---|---|
| b9b0116 | 14,928 |
| **[A linker script](../crates/tiertrack/grouping.ld) moves 4.8 MB of other roles' code aside; relocations are packed** | 12,736 |
| The same with `-C symbol-mangling-version=v0`, whose names give away 6.8 MB | 11,972 |

We left the last, since it needs `rustflags`, which any `RUSTFLAGS` silently replaces. A program without relocations would save a little
more, but loses its random address. A second program for depots would be one more thing to deploy.

**Layouts now share their predicates**, which were a copy for each depot. `benchmarks/soak BIN OUT chaos --hubs 40 --seconds 240 --seed 300`,
at 627bc98 with all three changes, had peaks of 14.6 MB for a depot, 71 for a hub and 252 for a root, and no violation. We did not measure the predicates alone.

## The root's growth is not a leak that we can find

`chaos` cannot show a leak, because it restarts a root every few minutes, and cannot be flat, because it swaps cheap queries for dear ones.
So we took each question by itself.

**Does anything stay behind?** On `tiertrack up` with 3 hubs and 3 roots, a throwaway script added 50 queries like those of `chaos` and deleted
them again, while it killed 10 hubs and wiped 10 depots. Then it waited 15 s and read `RssAnon`, and so on for 20 rounds. The roots, one hub
and one depot were never restarted. Two hours of `chaos` make about 360 edits.

| Edits so far | 0 | 100 | 200 | 400 | 600 | 1,000 | 1,400 | 2,000 |
|---|---|---|---|---|---|---|---|---|
| Leader, MB | 15.2 | 23.5 | 25.0 | 25.4 | 30.4 | 29.3 | 28.0 | 28.1 |
| A follower | 10.5 | 13.7 | 14.8 | 15.8 | 16.0 | 16.2 | 15.1 | 15.8 |
| Hub | 12.0 | 20.9 | 21.8 | 24.3 | 25.1 | 26.5 | 24.7 | 22.5 |
| Depot | 1.69 | 1.90 | 1.93 | 1.96 | 1.95 | 1.98 | 1.96 | 1.96 |

All four level off. A lone root under `heaptrack` had 12.1 MB in use after 200 edits, and in another run 12.1 MB after 1,000, so its rise in between (33.3 to 38.3 MB
resident, with the profiler's own) is not live data. Two things did grow: links' tables of keys, from 0.27 to 0.59 MB, and the audit log, to 0.23 MB. A key
of a deleted query is dropped within 8,192 beats, and the audit log keeps 100,000 entries. Twenty minutes cannot show a leak that goes by the clock.

**What does grow?** We started roots under `heaptrack` from copies of a disk of the third two-hour run (b5caf67, seed 903511):

| Heap in use, MB | Minute 33 | Minute 47 | Minute 56 |
|---|---|---|---|
| Layouts | 56.6 | 53.3 | 54.1 |
| Cohorts' and depots' intervals, and accounts | 14.0 | 13.2 | 13.3 |
| The group's log and its cache | 10.4 | 11.3 | 4.5 |
| Catalog and index | 6.2 | 6.1 | 6.0 |
| Settled windows | 0.3 | 0.4 | 0.4 |
| All | 91.9 | 88.8 | 83.0 |

Layouts are three fifths of it, and the total fell over these minutes. A measure costs about 100 bytes, and one query of `chaos` can add a dozen to each of 1,500 layouts. Only the settled windows grow with time,
until a query has 10,000. With [the layouts of the second run](#the-second-two-hours), that says a root's size follows its queries, up and down, and we did not try to make it flat under a workload that is not.
