# Why faults made hubs and roots grow

**Status.** It stands, but for [heaps of over 384 MB](large-heaps.md).

**Problem.** A calm root took 282 MB and a hub 40, but under `chaos` they reached 531 to 932 MB and 129 MB. The root's
largest step came when a change of queries built a second set beside the first, out of two million small lists, and
glibc kept the pages afterwards.

**Choice.** Each old layout is freed as it is replaced, and layouts share their common parts. The heap is trimmed
regularly. Depots that are visiting from another hub get smaller compression tables.

**What decided it.** On the same four minutes of `chaos`, the root's peak fell from 513 MB to 252 MB, and the hub's from
133 MB to 71 MB. Other changes that were made meanwhile have a part in that.

## The root

We suspected snapshots, the Raft log and the links' compression models, and it was none of those. `heaptrack`, on a root
that was started from a copy of a busy one's disk, showed 92 MB of layouts and 17 of log, and the snapshot is 3 MB. In
the samples of [`benchmarks/soak`](../benchmarks/soak), a root went up by 120 MB at once, early in the run, and never
came down. That step was a change of queries.

We ran `benchmarks/soak BIN OUT chaos --hubs 40 --seconds 240 --seed 300` once for each row:

| | Root's peak | Mean root at the end | Hub's peak | Mean hub at the end |
|---|---|---|---|---|
| Before (d849e5c)† | 513 MB | 450 MB | 133 MB | 39 MB |
| Trim the heap every 5 s; keep a measure's lists in place | 373 MB | 203 to 257 MB | 111 MB | 27 to 30 MB |
| No spare room in a hub's layouts and tables; free each old layout as it is replaced (d8a723c)† | 326 MB | 217 MB | 101 MB | 31 MB |

† Built with 16 codegen units, which adds 3 MB to every process. The last row has other changes too, among them
[intervals in arrays and revised layouts](root-at-scale.md). We did not try another allocator: one more C library in
every depot seemed a poor trade for what one call does.

Layouts later came to share their predicates, which had been copied for each depot. At 627bc98, with that and [two
changes to depots](footprint.md#an-unexplained-peak), the same command had peaks of 14.6 MB for a depot, 71 for a hub
and 252 for a root, and no violation. We did not measure the predicates alone.

## The hub

**A hub took 15 MB, and about 0.26 MB for each depot that it served.** In a six-hub network with five killed, it went
from 27 MB with 38 depots to 75 with 225. It peaked at 86 during query edits, and was 47 once the guests had gone home.
A third of the cost for each depot is its link's compression counters, an eighth is its layout, and a sixth is its
tables of keys. So a hub passed 100 MB at about 300 depots. `chaos` gives the largest hub 130 depots, and then sends it
guests.

In [the first two-hour run](runs/two-hours.md) the figure was nearer 0.45 MB a depot, and more expensive queries could
not explain it all.

**Links kept the layouts of guests that had left.** Both ends of a link to a hub remember each depot's last
configuration, to compress the next against it. We had capped that at 256, and had written that those in use cost
nothing more. But a guest's stayed after it went home, and at the next query edit the link became its only owner. By
arithmetic that is up to 13 MB at a hub and forty times that at the leader, until the link dropped. We found this by
reading, because our profiles were all of young processes, so we had been too quick to say that there was no leak. A
link now drops them at the second sync.

For the rest we ran one hub under `heaptrack` in a network from `tiertrack up`, and killed the other hubs. One run each:

| Peak heap, MB | 225 depots, generated queries | 300 depots, 53 more queries like those of `chaos` |
|---|---|---|
| 7488646 | 60.5 | not run |
| a3f3637: a quarter of the counters for guests; no padding in stored intervals; a leaner review of slices; configurations 48 at a time | 45.9 | 83.4 |
| df86eb4: measures share their rules and sets of sensors; a link's guesses are 64 bits wide | not run | 69.1 |

Of those 69 MB, layouts are 18, coding counters and weights 15, tables of keys 12 and stored intervals 9. TLS and read
buffers, which we had suspected, are under 3. The resident heap is about 6 MB more.

Smaller counters had been ruled out for their cost in uplink. That holds for a depot at home, but a guest is gone before
a large table has learned much. In `tiertrack-lab traffic --seconds 300 --fault kill` the mean uplink went from
110.0 B/s to 110.1 with a3f3637 and 110.2 with df86eb4, and a move's cost from 2,868 B a depot to 2,870 and 2,855.

Two things were not done. We could keep one copy of each distinct measure for the whole fleet, but 332,000 of Coldway's
423,000 are distinct. Turning guests away from a full hub would bound its memory, but would slow recovery, which matters
more. So a hub's size still follows its number of depots.

## The root's growth is not a leak that we can find

`chaos` cannot show a leak, because it restarts a root every few minutes. Nor can memory stay flat under it, because it
swaps cheap queries for expensive ones. So we took each question by itself.

**Does anything stay behind?** On `tiertrack up` with 3 hubs and 3 roots, a throwaway script added 50 queries like those
of `chaos` and deleted them again, while it killed 10 hubs and wiped 10 depots. Then it waited 15 s and read `RssAnon`,
and so on for 20 rounds. The roots, one hub and one depot were never restarted. Two hours of `chaos` make about 360
edits.

| Edits so far | 0 | 100 | 200 | 400 | 600 | 1,000 | 1,400 | 2,000 |
|---|---|---|---|---|---|---|---|---|
| Leader, MB | 15.2 | 23.5 | 25.0 | 25.4 | 30.4 | 29.3 | 28.0 | 28.1 |
| A follower | 10.5 | 13.7 | 14.8 | 15.8 | 16.0 | 16.2 | 15.1 | 15.8 |
| Hub | 12.0 | 20.9 | 21.8 | 24.3 | 25.1 | 26.5 | 24.7 | 22.5 |
| Depot | 1.69 | 1.90 | 1.93 | 1.96 | 1.95 | 1.98 | 1.96 | 1.96 |

All four level off. A lone root under `heaptrack` had 12.1 MB in use after 200 edits, and in another run 12.1 MB after
1,000, so its rise in between (33.3 to 38.3 MB resident, with the profiler's own) is not live data. Two things did grow:
links' tables of keys, from 0.27 to 0.59 MB, and the audit log, to 0.23 MB. A key of a deleted query is dropped within
8,192 beats, and the audit log keeps 100,000 entries. Twenty minutes cannot show a leak that goes by the clock.

**What does grow?** We started roots under `heaptrack` from copies of a disk of the third two-hour run (b5caf67, seed
903511):

| Heap in use, MB | Minute 33 | Minute 47 | Minute 56 |
|---|---|---|---|
| Layouts | 56.6 | 53.3 | 54.1 |
| Cohorts' and depots' intervals, and accounts | 14.0 | 13.2 | 13.3 |
| The group's log and its cache | 10.4 | 11.3 | 4.5 |
| Catalog and index | 6.2 | 6.1 | 6.0 |
| Settled windows | 0.3 | 0.4 | 0.4 |
| All | 91.9 | 88.8 | 83.0 |

Layouts are three fifths of it, and the total fell over these minutes. A measure costs about 100 bytes, and one query of
`chaos` can add a dozen to each of 1,500 layouts. Only the settled windows grow with time, until a query has 10,000.
Together with [the second two-hour run](runs/two-hours.md#the-second-run), this shows that a root's size follows its
queries, up and down.
