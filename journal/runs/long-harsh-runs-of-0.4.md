# The long harsh runs of 0.4

Each is one run of `bench chaos --cellular --variant harsh --workload hard`, in a release build of 103fe8ca, on a new seed. **Both failed.**
The machine was not idle: they had first claim on 14 and 2 of its cores, and kept their data in memory.

| | 40 hubs, 1,800 s, seed 7101 | 4 hubs, 900 s, seed 7102 |
|---|---|---|
| Readings; archived | 108,020,010; 108,019,966 | 6,997,330; all |
| Power cuts; wiped disks; old copies; clones | 331; 119; 117; 25 | 159; 17; 20; 11 |
| Waived | 84% | 93% |
| Recovery p50; p99 | 17; 150 s | 11; 122 s |
| Worst minute | 1.81% | 1.81% |
| Violations | 600,959 | 8,945 |

The targets for waived time are missed for [the cause that shorter runs showed](../harsh-chaos.md). We had guessed that longer runs would waive less, and they waive more.

## Four hubs

No row was out of bound, in 369,158. Of the violations, 8,939 are of progress and 2 of counts. At the close, d0037 was still covered only to the start of the run, so windows never settled.
Its readings were in the archive. That looks like the starved backlog of an uploaded history, as in the shorter run, but was not traced.
Besides, no alarm named one wrong clock within 120 s, a depot was archived 128 s behind, and two trims had no effect.

## Forty hubs

| Hidden staleness | Wrongly stale | Bounds | Excursions | Counts | Progress | Archive | Resets | A trim had no effect |
|---|---|---|---|---|---|---|---|---|
| 372,979 | 140,958 | 61,844 | 12,428 | 9,347 | 3,300 | 98 | 4 | 1 |

A hub was also shown as throttled with only 12% of the limit in use. The root's memory doubled, to 660 MB.

The first wrong counts are all of one kind. Depot d1479 was put back to an old copy, and the checker's count for it stays at 3,540 from then on, though its gateway went on sending and the roots' count went on rising.

**The checker's own truth was cut short.** For a depot whose disk was replaced, it reads the whole log at the close, from all such depots at once. At least four of those requests timed out.
`keep_log` then gives up, and `Histories::new` takes the receipts from before the first loss for all that there is.
The kept disks of d1479 and d1393 hold 73,151 and 129,586 readings, all distinct. Each is exactly the checker's count plus what it called archived but not counted.

That probably explains most violations of counts, bounds, staleness and the archive. But the record was not judged again, so **this run does not show that the answers were right.**
Nothing explains the 44 readings that were not found in the archive, the resets, or most of progress.

Next, read a few logs at a time, refuse to judge a record that lacks one, and run it again.
