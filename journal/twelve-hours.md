# Twelve hours away: rounds of owed history grow to fit the budget

**Status.** It stands. It amends the rounds of [owed history](owed-history.md).

**Problem.** Owed history had never been run for the 12 hours that it was built for. When it was, the present came first as it should, but the windows came at one pace whatever the budget: a round was 1,000 rows.
One hour's outage took ten minutes to settle while two thirds of the limit lay unused, so 12 hours would have taken well over the 30 minutes that are allowed.

**Choice.** [A round](../crates/hub/src/debts.rs) that fills to three quarters lets the next aim at twice as much, up to 32,000 rows, as far as the hub's purse goes. The price of a row is learned from what the last report cost.

## Measured

`tiertrack-lab rehearse storm --variant long --workload national --storm-seconds 43200 --others-start-late`: 3 hubs, 900 depots, of which 300 are away, and a limit of 6 kB/s. Each is one run with seed 1.

| | Target | Rounds of 1,000 | Growing, at 3 bytes a row | And the price learned |
|---|---|---|---|---|
| The last store is current | 30 s | Within 5 s | 2.1 s | **2.1 s** |
| Every ended excursion is listed | 10 min | About 2 min | 112 s | **122 s** |
| Nothing is owed | 30 min | Stopped after 3 min | 12.6 min | **22.9 min** |
| Other depots that turn stale | 0 | | **73** | **0** |
| The worst minute, of the limit | 100% | 70% | 70% | 70% |
| Bytes beyond the calm traffic | | | 1.5 MB | 2.2 MB |

After one hour away, the last debt was paid after about 620 s with rounds of 1,000, and 110 s with growing ones.

**The floor.** The history is 3.0 million rows once each hub has merged its own, and 34,000 events. The least that we have seen it take is 1.5 MB. Calm traffic leaves 2.8 kB/s under 65% of the limit, so that is 9 minutes.
The first reports take 57 kB, in 3 s.

**Not measured.** A rehearsal has no archive, its links have no bandwidth, and work takes no time. So it says nothing of when the readings are archived, or of a hub of 3,000 depots.

## What went wrong

- **Cheap rows starved a hub.** We took a row to cost 3 bytes, and old windows cost 0.1 to 0.6. A hub asked for up to 96 kB for a round, a quarter of the minute, and spent a twentieth of it.
  Unspent credit counts against the limit, so another hub was throttled at 50% of it, and 73 depots turned stale. The run of one hour had not shown that.
- **The learned price costs ten minutes.** A round aims at what the purse can pay, and the next goes by that aim. A price that jumps therefore halves the aim at once, and only a full round doubles it.
  At the largest hub it wandered between 2,000 and 6,000 rows with 35% of the limit in use, and each round's cursors then cost more than its rows. The next step is to keep the hope apart from what was afforded,
  and to cap the ask at one piece of bulk. It was not built.
- **A hub named those that it hears at every try at a report.** That was the whole list every few milliseconds, while a crowd was being welcomed. Sending it only ahead of a report or an idle word took it from 6.1 to 1.3 kB, for 300 depots after an hour.

## The rehearsal's own cost

A plain run of one hour took 23 core-minutes and 14 GB, so 12 hours would have taken over three hours on a loaded machine. We had suspected the product, but the profile is flat: it is the other 600 depots' ordinary reports.
Now those may start only 15 minutes before the return, and the depots that are away run through their outage without waiting for each other. Twelve hours then take 20 minutes and 39 GB, which is mostly their logs.

For one hour, both forms gave 2.1 s and a worst minute of 60%. The plain one settled in 513 s, but it excused each depot that had an everyday drop meanwhile. That excuse is now only for the time to be current.
