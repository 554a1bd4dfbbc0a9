# Sensors that a restored root has forgotten

> **Replaced.** Last present at 78d9b6e1. [The catalog never goes back](../catalog-history.md) now.

**Problem.** A depot's log holds sensors' numbers, which the root gives out and never reuses. But a root that is
restored from a backup has forgotten the numbers that it gave since, and gives them out again.

**Choice.** The log keeps its own numbers, and the depot translates each layout by sensor name.

**What decided it.** We found the fault by reading, and then showed it on real processes: add `t4` after the backup, log
50 for it, restore, and add `t5`. The sum over `latest` was 53 where the truth was 3. Adding forgotten sensors again in
another order would have swapped their readings. The simulation never restored a root from a backup, so it could not
find this.

| Option | Why not |
|---|---|
| Refuse a layout that gives a used number to another name | Never wrong, but the depot is stale for good, perhaps a year after the restore |
| Treat it as a lost disk | Drops readings that are logged and not yet covered, and the log still shows them under the wrong name |
| Have the restored root skip some numbers | It cannot know how many, and a sensor that is added again would lose its readings |
| **Keep the log's own numbers, and translate each layout by name** | Chosen. Only this one was built |

The file that a depot keeps beside its log now lists the log's names when they differ from the layout's. Its format
became 5, and 4 is still read. Nothing changes on the wire, and until a restore the depot uses the root's layout as it
is. The system test `forgotten_sensors` checks values, silent sensors, drill-down and the log's export.

That left [one more wrong answer](../runs/review.md#a-fifth-review-31f7bd0-to-3d2ab76), when a forgotten sensor was added
again and its depot then moved.

**One gap remained.** While the roots did not know a sensor, its readings were covered without being in any window. [That is closed](restore-relabels.md).
