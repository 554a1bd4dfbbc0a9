# Compiling layouts quickly

**Status.** It stands.

**Problem.** The root compiled every depot's layout on each change to the queries or the fleet. At twenty times Coldway,
that means testing 1.2 billion pairs of a sensor and a query.

**Choice.** Each `WHERE` is evaluated once for each distinct set of the labels that it reads, the hash function is a
fast one, and depots are split over the cores.

**What decided it.** Compiling fell from 372 ms to 93 ms at Coldway's size, and from 23.7 s to 2.5 s at twenty times.

The root has since stopped [compiling every layout on a change](revisions.md).

The figures are single runs of `cargo run --release -p tiertrack-query --example costs -- DIR` on a busy 32-core
machine, for `tiertrack generate DIR --hubs 40`, and `--hubs 800 --queries 1000`.

| Step | Coldway | Twenty times |
|---|---|---|
| Each `WHERE` worked out once per distinct row of the labels that it reads | 372 ms | 23.7 s |
| A faster hash, on one core | 264 ms | not run |
| And depots split over the cores | 93 ms | 2.5 s |

We expected the first step to be enough. But at 80 hubs, `perf` put 19% of the whole run in SipHash and about 20% in the
allocator. The cost had moved to building the measures, of which there are 12.6 million at the larger size.

**What remained poor.** That run peaked at 4.1 GB, and building the catalog of sensors and queries from nothing took
4.9 s on one core. Adding a query to the catalog takes only 68 ms and only appends to layouts, so an edit now [revises
them](twenty-times.md#what-changed) instead of compiling them again.
