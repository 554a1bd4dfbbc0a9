# A hub of thousands of depots

**Status.** It stands, but there are now [fewer fallbacks](busy-hubs.md#fewer-adoptions).

**Problem.** One hub filled a core at 1,600 depots. Each event walked all links several times, and in a storm each asking link searched all members by name. A dead hub's depots all went
to the next hub, which was then declared down too, and each move cost a config at the root. The aim is 3,000 depots, with 99.9% current 3 s after their hub dies.

## Finding links and members

| Option | Against |
|---|---|
| Take all waiting events, and then do the chores once | It hides the cost only while the hub is behind |
| A set or a heap for each chore, kept by whoever changes a link | A dozen files change links. One forgotten update is a depot that is never welcomed |
| **A map that files a value again whenever it has been borrowed mutably** | Each borrow costs a few comparisons |

A step reviews the links that have changed, or whose members have. A change of the whole hub, such as losing its root, reviews all once. Presence and the report still look at everything, but once in a beat or a burst.
The simulator's scripts did not change at all. Looks at a link or a member, for each depot:

| Depots | To start | 10 s of calm | To adopt them all |
|---|---|---|---|
| 8 | 1,277 | 376 | 340 |
| 64 | 1,352 | 393 | 409 |

On its first run that test failed, and led to a count of all members in every step that another change had just added.

## Cores

At 518 depots a hub spent about 40% of its calm time on decoding, and a seventh on adding up its report. That is about 400 ms a report at 3,000, during which it hears nothing.

Hubs of their own on each core would have needed a second level of merging and of allowances. Decoders in the links' tasks would have taken the coder out of what the simulator runs.
Instead the one state machine forks and joins. Frames that are waiting together are decoded side by side, and the sums, the tally of loans and the offers are made in up to eight parts. The results are the same in any order.
TLS runs on up to eight other threads. A hub with under 160 links starts no workers. **The store still has one thread,** which took a fifteenth as much as the rest of the hub.

## The coder

A quarter of the mixer's time was two loads that missed the cache, since each link has its own 64 kB. A long list now reads the table through first. The mixing is unrolled for each number of contexts, and plain bytes are
coded in one step and not eight. A table starts at 4 kB, so an idle link's two take 8 kB and not 32. **These were not timed apart,** and the coder is still about 60% of a hub's time while a fleet starts.

## Configs before the move

| Option | Against |
|---|---|
| The depot gives its own to the new hub | 10 kB on a cellular link in the middle of the recovery. The digest is no proof against a stolen key |
| Hubs compile | Each would hold the whole catalog |
| Hubs pass configs to each other | A hub has links to four others, and its depots go to 24 |
| **The root sends it to the first standby, with budget to spare** | It is sent whole again after each change of queries, at 128 a second at most. A hub that dies before then has its depots moved in the old way |

Quiet depots keep no standbys, so their moves still compile.

A hub's depots are dealt by name among one fallback for each 128. The hub after their home stays a standby of all, since it holds their copy.

## Figures

`tiertrack-lab scale --workload national --queries 1000 --seconds 20 --warm-up 45`, a release build on 32 idle cores. Each is **one run**, with all of the above and the other changes since the rig was built, which could not found over 17 hubs.

| | 30 hubs, `--stagger 25` | 100 hubs, `--stagger 60` |
|---|---|---|
| The largest hub | 1,715 depots | 2,993 |
| Its own thread: starting; calm | 0.18; 0.06 cores | 0.23; not reached |
| All hubs, with stores and archive, calm | 2.1 cores | |
| An event's wait at a hub, calm, p99 | 18 ms | |
| It dies: depots on the 10 s rule are current, p50; last | 1.75; 1.92 s | Not reached |
| Those turned stale; all were home after | 0; 28 s | |

The floor for a killed hub is 0.35 s, and about 1.4 s for the unluckiest of 250 depots. A part of a cohort waits 450 ms for the rest, which have gone elsewhere. In that phase an event waited up to 1.5 s at a hub,
probably behind the configs of quiet depots, which are decoded on the hub's own thread.

**The target itself is not shown.** At 100 hubs the start throttled 83 hubs for up to 25 s, one depot was not current a minute later, and the run stopped. It counted 14,859 violations, whose kind was not kept.
Runs of 8 and 20 hubs that also stopped while starting had none. The run of 30 was ended before its final check.

## Next

1. Run 100 hubs with a longer stagger, and find what those violations are.
2. Do not wait for the rest of a cohort that is spread. Decode the root's configs off the hub's thread.
3. Send standbys the amendment that the depot's own hub gets.
4. Keep the sums of quiet members between reports.
5. Each link takes two file descriptors, so 16,384 need a limit of over 32,768.
