# A depot's own cost

**Status.** It stands.

**Problem.** In [the national rig](national-rig.md), copies of the evaluator were 343 MB of a hub's 748. A depot keeps one for each report that the root has yet to confirm.
Each report also evaluated every member of every measure over `latest`, though few sensors had read.

**Choice.** Copies share a rule's tracks in chunks of 16, and a reading that fails a rule with no run writes nothing. A session keeps its last values over `latest`, and amends them by the sensors that differ.

| One hub's 300 depots at peak, with their hub | Heap | Resident | Depots' cores |
|---|---|---|---|
| Before | 748 MB | 914 MB | 0.15 |
| After | 418 MB | 581 MB | 0.11 |

These are single runs of a development build under `heaptrack`. A track was also made smaller in between, so not all of the gain is from sharing. That is 1.6 µs a second for each sensor, so
a depot of 20,000 such sensors would take 3% of a core, with its log in memory. We did not run one, nor one whose sensors all read each second.

## Options

- **Keep fewer copies, and replay the log to a cursor.** Damage in between would then lose open windows' totals, which is what the copies prevent.
- **An index from each sensor to its measures.** We put it at 28 MB for each hub. Scanning each measure's members against flags needs none. So a report is still linear in the members, at a much smaller cost for each.
- **Note which sensors have read.** Late readings, relabels and trimming all change `latest` too. Comparing two states cannot miss one.

An extreme is worked out afresh when the sensor that held it changes. A quiet depot keeps no values, since it reports so seldom.

**What is left,** for each hub: the links' coders take about 120 MB, logs in memory 40 and growing, and plans 22.
