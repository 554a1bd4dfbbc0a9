# Chasing depots that were stale although they had a path

> **Replaced.** Last present at 523ac1b. The root now decides moves and keeps the one traffic budget. That removes the
> depots' and hubs' own failure detectors and searches, in which most of these faults lay.

**Problem.** At 7488646, twelve simulation seeds were known to break promise 6 (progress), and none had been traced. In
20,000 seeds, the simulation also excused 58 for a double fault, 12 for a tight traffic limit and 3 for rare heartbeats.

**Choice.** We traced each seed and fixed its cause, mostly with one more rule about when to dial, when to doubt a
parent or when to name a hub as throttled. The largest change was that a depot dialled its first fallbacks in
overlapping turns. [The log of seeds](../runs/stale-seeds.md) has every cause and fix.

**What decided it.** With the default settings, 12,000 seeds went from 17 excused double faults and 2 violations to 5
and 0. **But no excuse could be removed,** and fresh sweeps went on finding new seeds.

## Double faults

A depot was stale 8.4 s after its last covered report. A hub can answer a report and die before passing it on, so the
search might begin only when 4.6 s had gone.

| Option | Verdict |
|---|---|
| Show `stale` later | Rejected at first, because it would gain the worst depot only about 0.4 s and risk promise 4. [It was built later](../leeway.md). |
| Keep a standing link to a second hub | Not tried, because a calm uplink had no bytes to spare. |
| **Overlap the first turns of a search** | Chosen. It cost a few SYN packets, and only after a fault. |

- A fallback's dial was overdue after two round trips and 0.1 s. It was then made again, together with the next hub's.
  The first fallback used to have 1.2 s to itself. Hubs were still *asked* in order, so that a cohort stayed together.
- A round started at the last hub, and not at the hubs that had failed before it.
- The first hub to connect had 1 s and its handshake's time to answer, and not 3 s. Later ones kept the 3 s, or a busy
  root would have been asked everything many times.
- A welcome's own heartbeat had passed for the answer to the depot's first report, so a hub that paused just then had
  been trusted for 3.2 s.

We counted with `sim --seeds 12000 --tune pulse=1 --tune beat=2000 --tune limit=2 --forbid stale-in-double-fault`, which
fixes the default settings.

| | Double faults | Violations |
|---|---|---|
| 7488646 | 17 | 2 |
| Overlapping turns, and the second heartbeat | 4 | 0 |
| a3ee375, with all the fixes | 5 | 0 |

The 4 was partly luck, since a few commits later 36,000 seeds had 22. In 19 of those, every link had a round trip of 0.2
to 0.4 s, which is the slowest that seeds draw. Recovery from one fault on simulated cellular links hardly moved (median
and worst):

| Fault | 7488646 | 0ae143c, with others' changes too |
|---|---|---|
| Hub killed | 1.87, 2.24 s | 1.76, 2.21 s |
| Hub cut off | 2.77, 4.09 s | 2.61, 3.82 s |
| Hub paused | 3.21, 4.69 s | 3.15, 4.43 s |
| Hub cut from the roots | 3.35, 4.96 s | 3.25, 4.64 s |
| Leader paused | 1.89, 2.99 s | 1.85, 3.62 s |

## Options that were not built

| Not done | Why |
|---|---|
| The root answers every report, so that a hub knows 2 s sooner that it is cut off | By arithmetic the acknowledgements add 0.05% of raw volume, which `thrash` does not have to spare. |
| Cap the rest between searches for a quicker hub, which doubles up to 5 minutes | In hand-written plans, a depot that had put up with a slow hub for 100 s or more could then miss the 30 s; after 50 s or less none did. But when the *root* is overloaded every hub seems slow, and the doubling is what keeps 1,500 depots from searching for ever. It is a known limit. |

A hub in a crash loop could also have kept its last starts on disk, and waited 20 s before its fourth in a minute. That
would delay every such recovery and give hubs a disk, to save bytes that matter only in the smallest fleets. All four
seeds of 36,000 that went over the limit had one hub and three roots.

## The lessons

- **Three failures in 200,000 seeds flattered us.** Seeds draw their settings, and few get the defaults. With the
  defaults fixed, 3 of the next 20,000 failed.
- **Our first reading of the twelve seeds was wrong.** We put nine down to budget spent on dials. For five of those, the
  promise was really broken by a missing `throttled` label.
- **Every fix moved every seed's timings, and one seed's fix could break another.** Starting the rule on slow welcomes
  at 1 s and not 1.4 s passed seed 9013533, and failed 597395 again.
- **The double fault remained.** Each dead hub took up to a beat to notice, and a depot reported through only one hub at
  a time.
