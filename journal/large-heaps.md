# Large heaps come from mimalloc, and the catalog stays in the snapshot

**Status.** It stands. It amends [why faults made hubs and roots grow](hub-and-root-memory.md), which tried no other allocator.

**Problem.** [At the full size](where-the-time-goes.md), a root's restart and both kinds of edit missed their targets. We took the cause to be that roots code, digest or walk all 7 million sensors, and meant to save the catalog apart from snapshots.

## What the profiles showed

They are of `fleet_costs` on the national fleet, and of `scale --workload national --hubs 10` with real roots. The host had a load of 100 to 180 on 32 cores, so all figures are processor time.

| Where | Cost at the full size |
|---|---|
| Coding the catalog for a snapshot, a digest or the vault | **0.27 s,** on a thread that nothing waits for |
| Decoding it at a restart | 0.7 s, of 17.5. Nearly all the rest is compiling |
| glibc's allocator | About a fifth of a calm leader, a restart or a trial |
| One trim of the heap | 49 to 235 ms in a root with no hubs. It locks each of the eight heaps in turn |
| Hashing every layout for its warrant, at any edit | 2.8 s, against 0.9 s for the signatures |
| A store's whole config after a relabel | 3 to 12 ms at each end of the root's link, and one link codes one at a time |

So the guess was wrong. Saving the catalog apart would halve what a snapshot writes, and so allow a replay that is shorter by about 2 s. It needs a second file in every path that checks, sends or converts a snapshot. We did not build it.

## The allocator

| Option | Outcome |
|---|---|
| mimalloc for every role | Not tried. A depot's and a small hub's memory have limits, which were met by tuning glibc |
| More of glibc's heaps, and no trims | Not tried. It ends the waits, but not the cost of each call, and that was how roots grew to three times their size |
| **glibc until a root or a hub has 384 MB, and mimalloc from then on** | Chosen. Nothing changes at Coldway's size, and no setting is needed. A block is freed by whichever owns its address |

One root with the national fleet and no hubs, on 8 threads, with the two programs side by side. The first row has only the allocator changed, by preloading it.

| Core-seconds | A restart | A new query | 1,000 sensors relabelled | MB after the restart |
|---|---|---|---|---|
| The allocator alone, one run | 24.3 → 18.5 | 3.4 → 2.4 | 5.2 → 2.8 | 1,467 → 1,596 |
| Before, three runs | 25.1, 24.2, 22.4 | 3.4, 3.8, 3.6 | 4.3, 4.0, 4.1 | 1,443 to 1,497 |
| After | 20.8, 22.1, 18.1 | 2.5, 2.4, 2.9 | 2.9, 2.5, 2.5 | 1,645 to 1,681 |
| Floor, estimated: compiling what has changed, once | 12 | 0.3 | 0.7 | |

It costs 13% more memory, and 20% at the peak of an edit. An idle depot has 64 kB more.

## The smaller changes

None was timed by itself. Each figure is that part's share in the profile before it. [Together with the allocator](where-the-time-goes.md#the-present-table), the largest hub's main thread went from 1.2 to 0.8 ms a report, on other hosts.

| Change | What it spares |
|---|---|
| A layout's signed hash has its measures in a part of their own, and a root keeps that hasher's state | After a change of fleet, no measure of an untouched depot is hashed. After a new query, only its own are, unless it is an old one's twin. A root that has not yet signed for a depot hashes all of it once |
| A hub looks for each measure's ancestor in its old place first | A table of every cell for each amended member, which was 45% of what its main thread did to take up a query |
| An amendment with no measures leaves the old ones as they are | Sorting and renumbering them, at hub and depot, after each change of fleet |
| A large hub merges its groups' totals in halves, on its workers | Merging them on its main thread. `Subtotals::totals` was 22% of that in the first profile, and is 8% |
| A config's coder compares no empty names | 6% of coding a relabelled store's config, and 15% of decoding it. The time was in `memcmp`, which we take to be slow on a dangling pointer with AVX-512 |
| A root opens its log beside its snapshot | The shorter of the two. The log is read, written again and synced |

**A sum of hashes would have followed any change,** as the digest does. But a forger can choose many measures, and sums of many hashes are easily matched.
