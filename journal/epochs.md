# Epochs: a restore without a whole vault says so

**Status.** It stands.

It replaces [Restored roots wait](restores-wait.md), and the gathering and merging of histories that several entries in `bugs/` patched.

## The problem

With [a vault](vault.md), a restore is a restart. The old way could have stayed for roots without one. But it promised what it could not keep: that no id, end, page or coverage changes. It fetched every hub's history, searched for the point at which two had parted, and merged them. Nothing counted until the last hub had linked, and nothing was answered until the last depot had reported.

## The decision

Such a restore is an *epoch*. It makes again what the root's own file has, counts at once, and gives no answer until an operator accepts that coverage has gone back. A hub that has more proves that by a signed block, keeps its history, and is named.

| Option | Outcome |
|---|---|
| Take a hub's history when it simply follows the roots' | It is a few lines, and would spare the operator a step. But the roots must then enter nothing until they have heard that hub, or merge, which is how the old code began |
| Take nothing from a hub that has more | A token that was revoked while the restored root was down would work until the operator had chosen. So its end is read for revocations, which conflict with nothing |
| Bar changes until most hubs have linked | Dropped. Branches and fingerprints already keep a reused version from being misread. Changes wait only while some hub is known to have more |
| Delete the witnesses | Kept, in ten lines: no token is taken until over half the roots or hubs have shown their revocations. That also ended the known issue in which one hub's word was enough |
| Defer all entries while a hub has more, so that its history still fits | A gap in the vault could then not be entered. Instead a restore with that history passes over the vault |

## An upgrade must not look like an epoch

A folder's log is replayed by the new release, which no longer makes every kind of entry that 0.5.0 did. Its history can then differ from the hubs', who would prove an epoch at each upgrade. So a state that came from a folder replaces a differing history of its own founding, once for each hub.

## What went, and what stayed

The design had five more parts go, all of which worked the past out again. Each was switched off by itself, under the 466 simulated cases in files that have a restore, and the roots' own tests.

| Part | Tests that failed | How | Outcome |
|---|---|---|---|
| Former ids: a depot told restored roots the start that each run's id had | 2 | Other ids, which an epoch allows. It was also [a bug's cause](bugs/plans-with-a-restore.md) | Deleted |
| `FleetShown`: where runs were cut | 3 | Other ends, which an epoch allows. It cost an entry for each depot that a relabel touched, signed and sent to every hub | No longer made |
| `Paged`: a page that a repeated note answers | 1 | It pages again, which an epoch allows | No longer made |
| The recall of notes | 48 | Each note since the backup is off its excursion, which then pages again | Kept. An epoch allows that, but replays of 0.5.0 and migrations from 0.3.0 need the same code, so users would lose and no line would go |
| `sequel.rs`: a new disk takes the log that follows a restored cursor | 5 | An excursion of a rule that has since been deleted is never listed again. Archived readings are listed as lost. A reading gets another fleet | **Kept.** An epoch allows other log times, ids and ends, but none of these. The design's "they come back as strays" is true only of counts |
| `WantHistory` | Not tried | It is how a hub proves an epoch, and how its revocations are made again | Kept |

The code that made the two entries stays in `excursions/earlier_entries.rs`, since a replay of 0.5.0's log must give the history that its hubs have. Five of the six tests that the deletions failed now tell their stories with a vault, under their old assertions,
and two of those also in an epoch, where they demand the same runs and notes under any id. The sixth demands that an epoch stop no page.

## In the lab

No epoch had met the harsh faults on real processes. `bench chaos --variant harsh --no-vault` now has them. The checker could have been told of each restore by the injector, as it was in 0.5.0. Instead the lab has an operator who
watches the alarms, and only that tells the checker. So an epoch that began in silence would be judged as answers that go back, with no rule of its own.

Four runs of 240 s, with a debug build, `--tune limit=20` and a load of 60 to 700 on 32 cores, so their times mean little. Seeds 12 and 14 were then run with a vault, to see what the epoch had caused.

| Seed, hubs | Readings | Counts, bounds, excursions and the epoch's own terms | What else failed |
|---|---|---|---|
| 11, 2 | 2,144,104 | Held | `reset_at` was the first of two resets, where the lost roots had gone on to the second. That is right for roots that learn of both at once, so the checker now judges resets within each epoch |
| 12, 3 | 2,596,338 | Held | One depot was stale for 3 s after a reset, as it is with a vault |
| 13, 3 | 2,566,088 | Held | 101 reports of stale depots and one of a late copy. Those that we read came 55 s after the restore, amid a root's and a hub's power cuts and wrong years. Not traced |
| 14, 3 | 2,625,842 | Failed, for one depot's hole | It was wiped while one hub was paused and the other two had full stores. The run fails in the same way with a vault |

In three runs, a depot that restarted around the restore was stale for about 100 s, until the archive was back. [It must wait](../docs/api.md#holes), since it cannot tell that its disk has all that had counted, so the checker now excuses just that.
Every run also had a depot that did not trim, with a vault too.
