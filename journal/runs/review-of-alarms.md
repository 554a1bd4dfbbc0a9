# Review of pages, notes and alarms

A model's review of 8f898186, 106650ec, 3f1de0db, 586d0280, a4a29953, 47a3a116 and d6ba4bfe, on real processes with a real Alertmanager.
Each find showed at least twice, and not with its trigger left out. A regression passes on b766deea. None of the three regressions misses a page: each sends one too many.

Finds [1](../bugs/retirement-raised-a-sliding-alarm-again.md), [2](../bugs/retired-sensor-paged-every-week.md) and [3](../bugs/second-limit-paged-for-retired-sensors.md) have since been fixed. [4](../bugs/restore-undoes-a-prompt-repeated-note.md) and [5](../bugs/case-alarm-hides-the-next-breach.md) are open.

## Finds

### 1. A retirement raises a sliding alarm again (regression)

**Steps.** Twenty sensors each have a standing alarm on a sliding `max`. An earlier query with an alarm has 60,000 groups. Retire the sensors one at a time. In two runs, 2 and 5 of them were cleared, raised again, and **paged again**. With 10,000 groups none of 25 was.

**Cause.** `left_behind` raises if `cleared_at` is before the retirement. But a verdict has the time at which its round began, and a later page of that round can already show the retirement.

**Fix to try.** Have the episode say that it was cleared because its group had left, and compare no times.

### 2. A retired sensor's breach pages again after a week (regression)

**Steps.** A `max` with `over = "30d"` pages for a sensor. Retire that. Start every node 8 days later, and accept the clock. The breach pages again. After 6 days it does not.

**Cause.** `left_behind` asks `latest`, which forgets after `ALARM_MEMORY`. By the code it then pages each week, until the reading slides out.

**Fix to try.** Keep such an episode for as long as its query's `over`. Or raise only for a row that a report has changed since its group left, which would cure finds 1 and 3 too.

### 3. A second limit pages again for groups that have left (regression)

**Steps.** A sliding `max` with `above` pages for a sensor, which is then retired. Add a `below`. The old breach pages again. So it does for each relabelled group, and when one of two limits is dropped.

**Cause.** The trouble's name gains or loses its `limit`, so `left_behind` finds no episode. The journal's cost names only a limit that is lowered.

### 4. A restore still undoes a note that is repeated just after a maintenance

**Steps.** Back up. Acknowledge an excursion, and hold it for 5 s. Repeat the note 0.1 s after that ends. The second page is inhibited, and the list has it as acknowledged. Restore. It is waiting, and escalates. With a repeat after 4 s all is well.
A repeat on receipt of the second page, with a `group_wait` of 1 s, met this in four of six runs.

**Cause.** `acknowledge` enters a repeat only if `is_acknowledged` is false, and that waits for `review_notes`, which runs every 2 s. The repeat is missing from the audit log too.

**Fix to try.** Review these excursions' notes first, in `acknowledge`.

### 5. More null rows clear no alarm

The known issue shows on real processes: after one page for `avg(CASE WHEN value > 10 THEN 1 WHEN value > 8 THEN 0 END)`, the next breach pages nobody.
It does not name `max(value / (value > 8))`, or an `avg` or `max` of `(CASE WHEN value > 8 THEN value END) > 10`. In one run, their alarms still stood after 95 s in range.

## What held

- The nine scripts that first showed the fixed bugs pass.
- Fourteen other aggregates that pick among readings raised their alarms, and cleared.
- Seven sliding queries on three roots raised nothing for well groups, and nothing twice, through retired sensors and depots, a move, relabels and restarts of two roots.
- A probe that was relabelled before or during a defrost was explained as the guide says, at the roots and at its depot. So it was after a lost disk, a restore, and an edit of the rule.
- A repeated note outlived two restores, and one from a backup that had the first note. A further maintenance just before a restore paged and escalated.

## Changed tests and known issues

| Change | Verdict |
|---|---|
| `too_few_readings_are_too_late_only_in_a_window_that_its_sensors_were_there_for` replaces a known issue's test | Accepted. It has both old assertions, and adds that an older group and a low mean still raise. Marking the depot as covered is what a real report does |
| The known issue of `too_late` with nothing late is deleted | Accepted. Its script passes |
| The fast clock's test moves from the roots to two simulated cases | Accepted. The old one gave the roots nothing to tell the note by. The new ones have a note on each side of the end, and keep the second restart as expected to fail |
| `Shift::is_away` | Accepted. Only those cases set it, and no seed draws differently |
| Plans 139 and 3009187 go to `fixed`, and their known issues are deleted | Accepted. Both fail on the simulator from before the fixes, and pass under 20 timings now. Seed 5001381, which looked like 139, is untraced, and its row no longer links a known issue |
| The test of `MOST_ROWS` | Accepted. It checks only the arithmetic of pages, and the script shows the rest |

## Leads

- Relabelling a defrost sensor into another unit ends its spell. So renaming a whole unit during a defrost pages falsely, as it did before. The guide does not say so.
- `left_behind` clears its alarm in the next round. By the code, a `possibly_breached` from it then pages nobody, since a warning does not fire until it has paged.
- By the code, if an alarm stood when a group left, a second breach from the same outage is not raised.
- A restore from before a retired sensor's sliding breach was not tried. By the code it pages again.
- The cost of `window_to_drop` with many notices and 2,000 windows was not measured. It works out each depot's relabels anew for each window.
