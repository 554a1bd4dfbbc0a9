# A depot that is upgraded amid a restore lists readings as lost

**How it showed.** A tester moved a sensor to a depot of release 0.2.0 after a backup, cut that depot off, restored the roots, applied the fleet again, and upgraded the depot. All that it had logged from that sensor's
first reading to its last was listed as `lost`, with another sensor's readings among them. Left on 0.2.0, it counts them all.

**Cause.** Its [note has no labels](note-without-labels.md), and the backup's cursor cannot vouch for a sensor that came after it. A lost range takes all of a depot's readings with it.

**Still open.** That sensor's own readings cannot be placed. Had it been added with another text in a column that no query read, the note, the log and the backup would be the same, byte for byte.
0.2.0 counts them only because it takes whatever labels the roots now have, which is the bug that [the last resort](restore-relabels.md) ends. The other sensors' readings could be spared. These ways were weighed, and none was built:

| Option | Why not |
|---|---|
| Take the sensor for the same if the old and the new layout have it in the same cells | Restored roots give the same numbers to other queries and groups, and a layout says nothing of a query that the depot is not in. A listed loss would become a wrong answer |
| Reset the depot, with that sensor's floor at its last reading, so that the rest are logged again | It cuts every run and empties `latest` at an intact disk. An image of that disk would also work out other floors, and could count the readings again |
| Leave out only that sensor's readings in the range | `lost` promises that truth leaves out all that was logged in it |

The guide now says to let a depot become current before its upgrade. `known_issue_a_depot_that_is_upgraded_amid_a_restore_loses_what_it_logged_beside_a_newer_sensor` shows it.
