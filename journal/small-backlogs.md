# A store's small backlog is an ordinary report

**Status.** It stands.

It amends [the staging of backlogs](staging-backlogs.md).

**Problem.** A report with over 600 entries that were an hour late was a backlog, and a depot earned two more a second. That suits Coldway's 40 sensors. In the national fleet a store has 1,200, and one logger's memory gives it up to 3,000 entries.
Each was staged, a hub stages one at a time, and the store's cursor waited meanwhile: 10 s at the median after an edit, and 160 s behind a crowd's catch-up. A store that was back from an outage also stopped at each 1,200 entries, and waited for the roots.

**Choice.** The [quota](../crates/protocol/src/backlog.rs) grows with the depot, as its part of the traffic limit does: 4 entries for each sensor, from 600 to 4,800, and another for each sensor in two minutes. A step of a catch-up is as large.
Nothing changes for a depot of up to 150 sensors.

## Measured

`tiertrack-lab rehearse storm --variant long --workload national`, in virtual time, with seed 1. The first runs had the figures switched for every depot alike.

| 6 hubs, 230 s, a third away for 2 minutes | Reports that were staged | Hubs' reports, of the limit |
|---|---|---|
| 600, and 2 a second | 67 | 22.1% |
| 1,200, and 20 a second, as first designed | 51 | 21.9% |
| 4,800, and 10 a second, with steps of 4,800 | 0 | 21.7% |

| 2 hubs, a third away for 25 minutes | The median store is current after | The last | The worst minute, of the limit |
|---|---|---|---|
| Before | 17 s | 86 s | 71% |
| As it is now | 1.1 s | 14 s | 62% |
| With steps of 20,000 | 1.1 s | 1.1 s | 58% |

Before, 168 reports were staged, and 9 other depots turned stale, of which 3 had everyday drops of their own. Now no other turns stale without a drop. A store's outage has 2,700 to 7,300 entries, so a third still take two steps.
Steps of 20,000 were not kept. In a longer outage each store would put that many into its hub's own report, ahead of the others' news. That was not measured.

## Wrong guesses

- **That a memory is about 140 rows, so that 1,200 would do.** What was staged had 600 to 2,700 entries, since each reading is in about ten measures. It is the size of the bucket that matters, and not its rate: a store needs about one entry a second, or three at peak.
- **That backlogs explain the 28 s which a 2-minute outage took at full size.** Here a store's first report has about 220 entries and 500 values, only 4 of 97 were staged, and the median store was current in 1.1 s with or without this change.
  A rehearsal has no processor time and few moves, so those remain the suspects. This change removes only the wait of the few, which is longest at the largest hub.

## What it costs

If every store sent history just within its quota, without end, that would be 50,000 entries a second before hubs merge them, and hubs would be throttled. An import soon overflows the quota, and is staged as before.
One quota for all depots was rejected for this reason: 20 entries a second is several times a Coldway depot's whole share.
