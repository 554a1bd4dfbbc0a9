# One spacing for all hubs, and a share for bulk work

**Status.** It stands. It amends [the rations](rations.md), and replaces the pace of [staged backlogs](staging-backlogs.md).

**Problem.** [Harsh chaos](harsh-chaos.md) at 40 hubs asks for more than the traffic limit, so hubs were `throttled` for most of the time. Credit decides only who waits.
On [the national fleet](where-the-time-goes.md), 43 to 69 hubs were throttled while ingress was 97 to 127 kB/s of 200. And a backlog with no spare budget went by three rules of thumb at each hub, which knew nothing of the others.

**Choice.**

- From 70% of a minute, the root has every hub report at every second beat, until the minute is under 50%. So it does from 50% if a burst has left no surplus.
  A report goes out of turn only for a depot that would otherwise turn stale, or for a depot's first new excursion in ten minutes. Changes of allowance then wait to share a packet.
- Hubs ask the root for *bulk*, a piece at a time. It has what other traffic leaves under 65%, and at least 5%, and gives each hub that asks as many bytes. A grant brings its own credit.
- Rations go by what hubs' reports need, and credit in hand is a part of the rations to come.

## What each change gained

These are `rehearse chaos --variant harsh --workload hard --hubs 40 --seconds 600 --seed 4601`, each once, and each with those above it. Waived moves by 2 or 3 points with any change of timing.
Recovery is by sources, to the second, and of each fault's slowest depot.

| | Waived | Stale | Recovery p50; p99 | Mean ingress |
|---|---|---|---|---|
| Before, but with bulk | 55% | 8.7% | 6.5; 47 s | 81% |
| The spacing | 24% | 5.1% | 3.4; 35 s | 75% |
| Rations by need; credit counted once; handshakes repaid late; spacing at a burst | 15% | 3.3% | 3.1; 23 s | 74% |
| ... and, not kept, no report for a first excursion | 17% | 3.2% | 3.0; 23 s | 72% |
| Changes of allowance share packets; rations of at most 80% | 6.9% | 1.3% | 2.8; 17 s | 72% |
| ... on seed 7101 | 10% | 1.0% | 2.5; 18 s | 72% |

The third row's four changes were not run apart, since a run takes 13 core-minutes.
Changes of allowance were the surprise: each adoption sent an urgent one to most hubs, and acknowledging those took 3.5% of the limit. A first excursion's own report costs 2 points.

## Why credit did not reach hubs

The national run kept no record of the budget, so this is by reading, and by printing the budget at each tick of a rehearsal.

- **Credit in hand counted twice.** The surplus left room for a minute of rations, and for all unspent credit besides. A hub is given six reports ahead, and a late report is larger, so throttling
  raised both. At 120 kB/s and reports 4 s apart they come to 9.1 and 2.9 MB, of a minute's 11.4. With no surplus, nothing but rations was paid, and that kept reports late.
- **Rations were added up by need, and paid out by size.** A hub with a few warehouses had less than it needed, while room was kept for what small hubs did not use.
- **A ration paid for at most 29 kB at once,** which is less than one late report of the largest hub.

Credit is now given by time, and only one report ahead of the two in hand if reports are large. In a model of 100 hubs of 10 to 3,000 depots, with uneven and noisy reports and a burst at every hub,
none waits while reports at every beat would take 30 to 100% of the limit (`no_hub_of_an_uneven_fleet_waits_while_a_quarter_of_the_limit_is_unused`).

## What stands in the way

| From 60 s on, of the limit | Reports in turn | Out of turn | Acknowledgements | Handshakes | Adoptions | Presence | The rest |
|---|---|---|---|---|---|---|---|
| Before | 31 and, late, 10 | 6 | 9 | 8 | 4 | 3 | 7 |
| After | 29 | 13 | 7 | 9 | 5 | 3 | 5 |

- **Hubs begin to wait at about 81%.** The rest is 3% of margin, 7 to 10% for dial buckets, 4 to 6% of credit in hand, and up to 6% that was written off with a root that fell silent.
  A root's failure costs about a tenth of a minute, and one comes every 25 s, so the minute swings by 12 points around its mean.
- **A new network's first minute is over the limit whatever the spacing.** Its first 10 s take 52% of it: first reports 20, acknowledging the catalog's first entry 15, handshakes 9, and configs 4.
  Faults begin at 20 s, so credit runs out from 45 to 60 s, and nearly all the slowest recoveries are from then. The entry could [trickle](founding-a-national-fleet.md#the-first-entry-trickles),
  but a hub holds no later change until it has that, which would weaken an early restore. Hubs could take it from their neighbours instead, which costs no ingress. That is not built.

## Real processes did not repeat that

`bench chaos --variant harsh --workload hard --hubs 40`, for 1,800 s with seed 7601 at be8ba250, waived 67%, and recovery's p99 was 171 s. The machine was shared: its load averaged 146 on 32 cores.
The run keeps no account of bytes by message, so this is only what its figures show.

- **It ran at the point where hubs begin to wait.** Mean ingress was 79% of the limit, and the worst minute 92%. The rehearsals above ran at 72%, and hubs wait from about 81%. So seven points are all the margin that the spacing had won.
  We do not know what took them. A rehearsal has no resent packets, clones, wrong clocks, damage or lost depots' disks, and no moves that a starved processor causes.
- **The slowest recoveries follow a time with no root.** None answered for 74 s before all three lost power at 703 s. Recoveries that began from 600 to 900 s took up to 241 s, and no other took over 122.
  After it, the lag fell by about a second each second for four minutes. So that is one queue being worked off in what the limit leaves, and not a hub that was stuck.
- **It is not only that.** In every stretch of 150 s, the slowest recovery took over 36 s.

Next, have the lab count ingress by kind of message, as a rehearsal does, and run it on a quiet machine. The room that is kept for dials and for credit in hand, 11 to 16% of the limit, is the largest part that no report uses.

## Options that lost, and wrong guesses

| | Why not |
|---|---|
| Bulk up to 80% | It would itself cause the spacing, and leave nothing for a failure. A national return after 12 hours needs about 64% |
| A rate of bulk in each heartbeat | The root does not know which hubs have such work. An even part gives a lone backlog a hundredth of the pool |
| A pool that starts empty | A week of history took 43 s where it had taken 12 |
| The least piece whenever the pool has any | At a lone hub, asks and acknowledgements then took two fifths of the pool |
| Bulk after the rations | In a full minute small reports took each byte as it was freed, and an ask waited 450 s |
| A hurried report after each adoption | Most adopted depots are not about to turn stale, and the others get one anyway. Not measured alone |
| No standby link while a root is down | The link must be dialled when that root is back, so it saves nothing |
| Spacing at any burst that leaves no surplus | It could come and go at each tick, and slow a country's return while most of the minute was unused |

The cap on all rations is 80% because the model's greedy hubs waited over 10 s at 70, 85 and 100%, and not at 80. That test is near its bound.

**A bug that the spacing showed.** A throttled hub sent depots' notes and lists with each grant, and no report for 22 s. It was not always named either, since the root went by when it last *spent*.
It now goes by the last report, and such a hub relays once between reports.

## Late seeds

Of the 38 among the first 2,000, 27 passed after this and the other changes of the day. That is no measure of the rate, since others will have taken their place. We traced those of the budget.

| Cause | Plans | State |
|---|---|---|
| Roots that load a vault which was behind add the hubs' word to their own minute | 7400179 | Mended: the word replaces it. A whole vault never did that, as we had suspected |
| The roots stand still, and every hub restarts meanwhile, so nobody can say for how long. The root then counted 80% while the truth was 44% | 1798, 1911 | Open |
| Restored roots inherit a minute that has all credit in hand and all that was assumed, rounded up | 425, 781 | Open, and seen only as the same cliff in the count |
| A backlog of under an hour is a minute of a low limit | 597, 619, 1924, 832828 | Open |
| With a beat of 3 s, one silent failure leaves no time | 1160, 1885 | Open |

The second and third would both go if each hub kept its own last minute on its disk, and told the roots that on each new link. That would replace standstills, inheriting and writing off. A reboot still loses it.
