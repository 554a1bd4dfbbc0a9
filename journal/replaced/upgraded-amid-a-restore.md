# A depot that is upgraded amid a restore lists readings as lost

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**How it showed.** A tester moved a sensor to a depot of release 0.2.0 after a backup, cut that depot off, restored the roots, applied the fleet again, and upgraded the depot. All that it had logged from that sensor's
first reading to its last was listed as `lost`, with another sensor's readings among them. Left on 0.2.0, it counts them all.

**Cause.** Its [note has no labels](note-without-labels.md), and the backup's cursor cannot vouch for a sensor that came after it. A lost range takes all of a depot's readings with it.

**Fixed in part.** The loss is now listed as up to four ranges, which leave out that sensor's three longest pauses. So a sensor that read seldom, or only at first and at last, costs the others little or nothing. In the tester's case the other
sensor's readings all count. This holds wherever readings cannot be placed. The test is `other_sensors_readings_are_spared_in_the_longest_pauses_of_one_that_cannot_be_placed`. The depot reads that stretch of its log once more,
and its note has a list where it had one range.

**Still open.** That sensor's own readings cannot be placed. Had it been added with another text in a column that no query read, the note, the log and the backup would be the same, byte for byte.
0.2.0 counts them only because it takes whatever labels the roots now have, which is the bug that [the last resort](restore-relabels.md) ends. Other sensors still lose what shares a batch with it, or lies in its shorter pauses. These ways were weighed against the code, and not built:

| Option | Why not |
|---|---|
| Take the sensor for the same if the old and the new layout have it in the same cells | Restored roots give the same numbers to other queries and groups, and a layout says nothing of a query that the depot is not in. A listed loss would become a wrong answer |
| Reset the depot, with that sensor's floor at its last reading, so that the rest are logged again | It cuts every run and empties `latest` at an intact disk. An image of that disk would also work out other floors, and could count the readings again |
| A range for each of its readings | A cursor holds four, and each must be confirmed before the next, so an hour of one reading a second would keep the depot stale for many minutes. The roots keep 256. A shared batch would still be lost |
| Log the others again after the range, with no reset | Only a settlement can move readings in log time, and marks, floors and the archive all find it by its reset's floor |
| Leave out only that sensor's readings in the range | `lost` promises that truth leaves out all that was logged in it |

**It needs no upgrade after the restore.** Another tester upgraded a depot while it was cut off, and only then restored the roots: 13 of its 43 covered readings counted. A note gets its labels from the first
welcome after the upgrade, so all that matters is that this one comes from restored roots. While the depot is away nobody can tell it, and the restore then destroys the only copy.

A retired depot gets no welcome though it is connected, so the roots could send it its labels with the word that it is retired. That was tried on the catalog and the note, without the messages. It works if the fleet
has kept its columns. But a layout has no text for a column that has been dropped, and a depot may be retired for months. With `kind` dropped meanwhile, the restored roots took the sensor back with an empty `kind`,
so its readings would have counted in the wrong row, with nothing listed. This release keeps the texts of the columns that it drops, and those could be sent too. But 0.2.0 kept neither the texts nor
that there had been such a column, so the roots cannot tell when it is safe. It was left out.
`known_issue_a_depot_that_has_had_no_welcome_since_its_upgrade_loses_a_newer_sensors_readings_in_a_restore` shows both cases.

The guide now says to let a depot become current before its upgrade. `known_issue_a_depot_that_is_upgraded_amid_a_restore_loses_what_it_logged_beside_a_newer_sensor` and
`known_issue_a_sensor_that_cannot_be_placed_costs_others_their_readings_if_it_read_often` show it.
