# The fixes of 0.5 that changed the protocol

All runs were on a busy machine, so none says anything about speed.

## Outside tests, of b881331a

| Part | New bugs | What held |
|---|---|---|
| The core | 4, all after a depot's fast clock | 22 recorded runs against SQLite, but for an old image's labels |
| Clients and pages | 15 | 322 excursions through a real Alertmanager; scoped tokens through 22 changes of fleet |
| The operator's tools | 8 | 24 random runs of moves, replaced nodes and upgrades |

The fixes for [restores](review-of-restores.md) and [the roots' signatures](review-of-warrants.md) were then tried by others.
**Nobody else has yet tried, or read the changed tests of,** signed copies, the wait for hubs, keys in the log, or the fixes of pages, fast clocks and exports.

## The outside check

It has lost its excuses for undone snapshots, any `reset_at`, any rejection of a moved sensor, a range of `since`, and notes at a move or a restore. It has gained one, for the wait for a hub.

| Seed | Program | Faults | Outcome |
|---|---|---|---|
| 9101 | b881331a | No restore, image or clone | A counted reading was rejected when sent again. It is a known issue |
| 9102 | With the wait after a restore | No image or clone | Twice no verdict. Two paused nodes ended, probably by the hang-up of the shell that had started the run. Then it asked for a query that it had not added |
| 9103 | 082b2810 | No image, clone or later backup | Nothing broken. It is now the stored record |

## The long harsh run

Seed 7101 was started three times, and never judged. The first lacked `xfs_io`. The second kept its data on one disk, which 1,500 depots' syncs swamped.
The third ran in memory beside five builds, until packets were 32 s late, and was stopped. It needs an idle machine, so the 44 readings are still untraced.

## Seeds

Signatures and notes changed the timing of every seed. Eight of those that were set aside stopped failing, and eight others began to. Their plans are kept. Eight open plans failed under none of 100 timings, and are now dormant.
Seeds 756, 1022 and 1315 come from the fix for a reopened depot's row. Its `covered_to` now agrees with its `coverage`, but its value can still include some of that depot.
