# A review of saved totals, hubs' copies and rebuilds

A short second test of 9bec23e9, a452f1c3, b7c67f03, 30cd6038 and 76e73975, on real processes. Each case ran once.

## What held

| Case | Outcome |
|---|---|
| Day 8 with no archive. A depot's disk is lost seconds after a reading that is 8 days late, a relabel, a new rule, or a new sliding query over 14 days | No break. The count of warm units and the open excursions are as just before the loss |
| The same, with a monthly query that has `from`, added while the home hub is down, or while the disk is empty | The same |
| 6,000 sensors log 360,000 readings through two outages and a kill. The depot's and its hub's disks are then lost | Each reading is exported once |
| 0.4.0's folders are upgraded, and gain a query with `from`. A disk is lost while a neighbouring hub is paused | No break. `copied_to` moves on at a depot that has never logged |
| A quiet depot dials its fallbacks after a start | Both links close within about 6 s |

## Changed tests

- `a_run_is_listed_past_an_edit_of_its_rule…` keeps its assertion, and now has the run listed before the outage. That eases nothing. It was not run again without its fix.
- Seven plans moved from `open` to `fixed` unchanged, so they must now pass.
- `hub_disks.rs` only makes a field public. No judge changed.

## Leads, from reading alone

- A late answer about ends is kept for 12 s, and is given in place of a whole search. A depot that restarts just then could miss the strays in that hub's own store.
- One read-ahead serves both the archive and the copy. If both have a backlog, each may discard the other's at every piece.
- A store with no room for the remnant drops a depot's last totals, and logs nothing of it. `docs/hubs.md` says "however long it has been away".
- Totals of over 8 MiB were not tried.
