# An upgrade of a root's folder listed runs under rules that were not in force

**Found by** an outside test of upgrades, in release 0.4.0.

**How it showed.** Under 0.3.0 one rule was deleted, a sensor was warm, and then another rule was added. After `up` had converted the folder, the run was listed under both.

**Cause.** A rule starts at the roots' cursor, and ends where a depot logs that it has heard. The migration replays changes without the reports between them, so every rule started at the snapshot's cursor.
And no depot of 0.3.0 logged what it heard, so every rule ended at the upgrade.

| Option | Against |
|---|---|
| Tell depots the old end | It is a new field in a layout, and so in the totals that hubs keep |
| **The roots keep the end, and pass over later events** | Until it has reported, a depot's own list still has such a run |

**Fix.** `root/state/timed_rules.rs`. A replayed rule starts and ends at the times that 0.3.0 gave it, or where the reports had taken a depot by then if that is later.

**Test.** `a_rule_that_an_earlier_release_changed_keeps_its_start_and_its_end`.

**Cost.** A time for each depot, for each rule that ended in the quarter of an hour before such an upgrade.
