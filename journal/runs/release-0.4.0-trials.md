# Upgrading to release 0.4.0, and installing it

These are single runs, of builds from shortly before the release, on a machine of 32 cores with a load of 60 to 180.

## The upgrade

Earlier trials restarted bare processes, all as one user. This one followed [the guide](../../docs/operations.md#upgrade) with Debian packages, under systemd, in four containers: the roots', the hubs', the depots', and one for a depot that was away.
It had 3 roots, 5 hubs, 30 depots, 1,137 sensors that read every second, and 101 queries. The one depot's link was cut from before the first step until 15 s after the last, and it got its package only then. The script is not in the repository.

It found two faults, which are mended:

- **The migrated roots never answered,** since [the superuser had migrated them](../bugs/restore-by-another-user.md). That stopped the first run.
- **The guide did not say to run `deploy` again.** Hubs would have kept units with no `--watcher`, and could have gone without a second copy, with only a warning in their logs. We saw this while writing the script.

The second run, of a test build with the fix:

| What | Result |
|---|---|
| Depots that went on running 0.3.0 with the new package installed, and stayed current | 29 of 29 |
| From stopping the hubs until those had switched by themselves and were current | 8.6 s |
| From mending the last depot's link until it was current | 3.0 s |
| The longest wait between two batches that a depot took | 2.0 s, where 1 s is usual |
| Acknowledged readings, and those in the logs, in the roots' counts and in the archive | 143,262 of each |
| Answers and rows that were compared with the logs, of a sum by depot and window | 362 and 113,670, all exact. No coverage moved back |
| Excursions, against the runs in what was sent | 60 of 60, with their ids and one note. None was confirmed during the upgrade |

[The tests `under_load`](../../docs/formats/releases.md#making-a-release) also passed, with 2 hubs and 75 depots of 0.3.0, of which one is upgraded late. Every reading counted once.

| Route | Readings | Rows checked | All but one were back in | The last in |
|---|---|---|---|---|
| By a backup | 359,829 | 827,625 | 15.6 s | 2.5 s |
| In place, where the roots answer only once the last is back | 381,000 | 601,500 | 23.1 s | 2.1 s |
| By a backup, with packages installed early | 351,642 | 709,125 | 6.2 s | 1.8 s |

## Programs that were written for 0.3.0

- The shell blocks of 0.3.0's tutorial and operations guide ran to their ends with the new program.
- Every command and option in its reference is still there, with the same default.
- We made the same 69 requests and commands of both releases, on the fleet of the old cookbook. Every status was the same, no field of a reply was gone or had another type, and no metric or label was gone.
  `PUT /api/v1/fleet` and `export readings` were called wrongly, and so were not compared. The API's description has lost the reason `out_of_order` and the field `confirms_backup`.

The changelog lacked a step for that field, and for the wording of `log verify`. A reading of the two sets of documents found five more: a receipt's `pending`, 503 in line protocol, a second note, `report --fleet` and a clone's readiness. It now has each.

## Code for older releases

The older wire, the replay of older commands and the matching of sensors are gone. But not all the rest is in `crates/migrate`, which is a miss:

| Where | Reads | Why it stays |
|---|---|---|
| `log`, `records`, `archive` | Old segments and objects, as they are | They are too large to rewrite, and the archive may be locked |
| `group/conversion.rs`, the root's `assembly` and `catch_up` | What a migration has decoded | They need those crates' private parts |
| The depot's `old_spool.rs` | Acknowledged MQTT readings that were waiting | They must go through intake, some only once the root has been heard |
| `Record::Inherited`, `excursion_ids.rs`, `folder/spelling.rs` | Old fleets, ids and spellings | Stored data keeps its meaning |

## Installing

| From | What was run | Result |
|---|---|---|
| A fresh clone | `cargo run --release -- demo`, `demo reparent`, `freezer` and `outage`, and two dozen of the documents' commands | All worked |
| `packaging/build amd64`, which gave 14.9 MB | `packaging/check`, in a clean Debian 12, which ends with the demo | Passed |
| `cargo install --locked --git file://…` | The demo | Worked, with its page and `demo reparent` |

The arm64 package was not built or tried, since this machine's compiler lacks that target. `./test` was not run in that clone.
