# A review of the upgrades, edits of the fleet and the archive's readers

## What was tried on real processes

| What | Result |
|---|---|
| 28 networks of 0.4.0, with one or three roots, upgraded by `up` or by a backup just after random retirements, moves, relabels, notes, maintenances, edits and lost disks. Each working sensor then sent all its readings again, and half the networks lost another disk | No version, coverage, row, excursion or note went back. Nothing counted twice, and the archive had all that counted. A retired depot's last readings count once it runs the new program, which `up` does not start |
| 13 such networks of 0.3.0 | [An excursion was stretched](../bugs/upgrade-stretches-a-moved-sensors-excursion.md). Two known issues showed: a folder is refused after a retirement, and runs that a relabel had cut are joined |
| A depot that 0.4.0 retired while it was cut off, whose logger uploads at the new depot too, in five orders | Each reading counted once |
| Eight excursions that had paged, were held, noted or still owed a page at the upgrade, with a real Alertmanager | None was missed. One that had outlasted a maintenance pages once more |
| Fleets and alarms that 0.4.0 took and that are now refused | [A period of `1M` stopped `up`](../bugs/a-slip-in-the-fleet-kept-a-network-from-starting.md). An unclosed quote still does, and its line is named |
| 430 edits of an alarm with 17 digits, since `fleet apply` now works out revisions itself | None was refused |
| `ask`, `rules test` and the export of both releases on those archives, and overlapping exports into a folder of 0.4.0 | The same counts, and no row twice. `rules test` now ends a moved sensor's run nearer to where the roots do. `report` was only seen to succeed |

## Changed tests

| Test | Verdict |
|---|---|
| A revoked hub's token gets 401, and each section of the promises leads to tests | Stricter |
| `version` after an upgrade by a backup | Stricter. The old check stands, and the system was fixed. The margin is a bound on how long the old roots run on |
| The simulator's gateway drops a reading whose sensor a restore has undone | Sound. No depot had been sent it |
| Made-up values of 0.4.0 in `migrate`, and the wait before the test of routes | Sound. No assertion changed |
| An alarm that always holds is refused, where it was warned of | As strict, and the changelog has the step. The warning remains for queries of 0.4.0, and this test no longer reaches it |
| SQLite's truth for `rules test` | Sound. It is as exact, and ends a run at a relabel, as the guide says |
| Twelve failing seeds became plans | As strict for eleven. Seed 603756 lost its test and got no plan, though it still fails. It has one now, which is not shrunk. So has 820595, of the same kind, in which a depot is put back to an image and its hub loses its disk. The plan of 800577 retires no depot, so that bug needs less than was listed |

No plan keeps the kind "a depot's note is not on its run at the roots". None of its five listed seeds fails so now.
