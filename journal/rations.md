# Rations, and a surplus

**Status.** It stands, but rations now go by need, and reports are [spaced](spacing.md) before they run short.

**Problem.** [One budget](one-budget.md) served hubs in order of asking, and kept nothing back. A burst spent the minute, and
every hub's reports then waited for it to expire. Five rules softened that: spacing, borrowing, overtaking, promised grants and a cap on credit in hand.

**Choice.** What was sent in the last minute, all unspent credit and all dial buckets fit within the limit. Each hub has a *ration*,
which it may always draw. Together they pay for routine reports as often as keeps depots fresh, and are never under a third of the limit. What every minute has
left beside the rations still to come is the *surplus*. That pays for held messages, from the smallest, and then for more frequent reports. The five rules are gone.

**Warm units first.** A report has every event up to its cursors, so it cannot be cut down to each depot's first. Instead a hub that has waited 10 s names the depots
with new excursions in an aside, which is paid for ahead of the rations. Each raises the alarm `unlisted` 5 s later. Listing an excursion ahead of its cursor would have needed a second proof of promise 7.
In `rehearse thrash --variant full-thaw --hubs 4 --seconds 180`, under ten rules, the root heard of each depot's first within 2.1 s at p99. The asides took 2.4% of the limit, and depots were stale 66% of the time while the rest went.

**Back to its own root.** Each run of a hub has one, and returns to it a minute or two after leaving, if there is spare budget and the path is no slower. No root takes part in that.

## What it gained

`tiertrack-lab rehearse chaos --variant harsh --workload hard` plays `bench`'s faults in virtual time. The loser is 24dfb30d, whose rig did not yet pass the kernel's counts to the root.
The figures are of the build just before 79e393be. One seed's `stale` moves by 10 points with any change of timing, so only large differences mean anything.

| Run | Waived, % | Stale, % | Mean ingress, % of the limit |
|---|---|---|---|
| 4 hubs, 400 s, seeds 1 to 3: before | 81, 77, 89 | 35, 32, 36 | 75 |
| after | 79, 75, 83 | 31, 28, 49 | 80 |
| 12 hubs, 300 s, seed 2: before | 28 | 8.4 | 73 |
| after | 26 | 3.1 | 78 |
| `flood`, 2 hubs: coverage age p99 | 6.5 s before, and 10.5 s after | | 79, 84 |

**Real processes did worse afterwards, and the two runs are not alike.** Both are `bench chaos --cellular --variant harsh --workload hard --hubs 4 --seconds 400 --seed 2`, on a shared machine.

| Build | Waived | Excused | Recovery p50; p99 | Worst minute | Closed after |
|---|---|---|---|---|---|
| 57f7cebb, release | 67% | 26% | 8; 75 s | 1.90% | 3 s |
| 79e393be, debug, at a load of 80 on 32 cores | 91% | 67% | 56; 218 s | 1.96% | 115 s, with 2,215 violations of progress |

Between them, chaos gained a rule with `unless`, and reports carry seven times as many events. In a rehearsal of 200 s, the later build has 95% waived and 62% stale with the rules, and 66% and 40% with none.
The old budget has not been run on that workload, so how much of the rest is this design's doing is open.

**The targets for harsh chaos are missed:** 20% waived at 4 hubs, and by these figures also 5% at 40, which was not run. A budget only decides who waits. With the limit lifted, 4 hubs ask for 105% of it on average
and 160% in their worst minute, and 12 hubs for 90%. Only 87% can be granted. Of that demand, reports are 52%, acknowledgements 17%, handshakes 13% and adoptions 11%.

## Options

All are of 4 hubs and seed 2, unless they say otherwise.

| Option | Result |
|---|---|
| Rations that follow the size of reports, and pay for parts of large messages | 52 to 60% stale. Every hub's large message finishes late, and a lost link voids its parts |
| Rations that pay for a report at every beat | 31% waived at 12 hubs, against 22% |
| Fixed rations of 40 or 55% | Much the same in chaos, but reports were 24 s apart in a long overload |
| Moves home wait 300 s for spare budget, and not 60 | 44% stale became 34%, which is within the noise. It was in 79e393be, and kept depots from home too long under a low limit |
| Resume TLS | Would save 220 of a handshake's 1,080 bytes, or 2% of demand, and skips the check of expiry. Not built |
| Keep a link's models at another root | A cold link and a warm one both take 1.9 bytes a value. New links send more values. Not built |
| Presence as exceptions | Saying it all again is 0.8% of the limit. Not built |
| Keep slices across a welcome | Slices spare the depot's link. A hub that has lent nothing has all the more for its own. Not built, and not measured |

The next thing to try is in reports. Of their changed intervals, 47% had drifted, 21% were of cells in which the hub had no grant, 15% were new, and 7% only narrowed.

## Floors

- **A hub must dial before any root can refuse it.** One that loses its disk at each restart cannot know what it has spent, so only its wait at the start bounds that.
- **Dial buckets are a tenth of the limit,** which is under three handshakes for each hub at the least limit. More, in a row and with no root to repay them, must wait. Larger buckets would throttle below 75%.
- **A hub that is not heard may be spending.** [So reports can be slowed a little below 75%](bugs/throttled-below-three-quarters.md).

## A harsh run on the finished budget

This is one run of 6583eb30, in a development build, at a load of about 25: 4 hubs, 400 s, seed 2. **It is worse than the old budget's run.** The workload has gained rules and queries since then too.

| Waived | Recovery p50; p99 | Worst minute | Violations |
|---|---|---|---|
| 93% | 38; 180 s | 2.06% | 1,014 of progress, and 7 depots stale too soon. None in 397,000 rows or 777 excursions |

[Its causes are traced elsewhere](harsh-chaos.md). The main one is that the workload had grown.
