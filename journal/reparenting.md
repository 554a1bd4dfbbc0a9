# Moving depots between hubs

**Status.** It stands, as amended by [busy hubs](busy-hubs.md).

**Problem.** The root holds only the *sum* over a hub's depots. When the hub dies, its depots move to another, and its
last report may or may not have arrived. They must not count twice, and recovery time is the figure that matters most.

**Choice.** Each depot recomputes its old values at the cursor that the root holds for it, and the root subtracts those
from the dead hub's sum. The root's cursor settles whether the last report arrived.

**What decided it.** Keeping every depot apart would cost 2.44% of raw volume, against a limit of 2%. Waiting for all of
a hub's depots would often block for minutes: with 1% of depots offline, a hub of 38 has one missing a third of the
time.

| Option | Verdict |
|---|---|
| Keep every depot apart all the way to the root | Moves are free, but the model puts it over the limit even when calm. |
| Keep the dead hub's sum until *all* its depots have reappeared, and then swap | One absent depot blocks the rest. |
| **Subtract each depot's old values, recomputed at the root's cursor** | Chosen. |

## What changed from the first design

**Adoption is a step of its own.** It was to travel inside a report, with old values, new values and ended windows
together. The hub then had members that were announced but not acknowledged, and a report might be refused because of
another member. Now an adoption only moves values from one cohort to another *at the cursors that the root already has*,
so no row's true value changes. The sync that answers it gives the hub its new copy and its new grants, and an ordinary
report follows. This costs one more round trip on the wired link.

**A whole cohort needs no values.** All depots of one home hub try the same fallback first, and that hub waits until
they stop arriving. If all of them came, the root hands over its own intervals, and the allowance with them. The
adoption is then only a list of ids.

**A parked depot is a cohort of one.** A member that has been away for 8 s is parked: it is split off with its own
intervals. The first design kept it as a special kind of member. Treated as a cohort without a hub, it needs no new
rules. Coming back is the adoption of a whole cohort, and a lost disk or a retirement releases a cohort in which no
member can return.

**Relative bounds use 7/8 of the allowance, not 1/2.** After a subtraction, both the dead hub's cohort and the adopting
hub use width for the same readings. The first design therefore let everybody use only half, all the time. But the root
now answers an adoption before any report follows it. So it lowers the permitted relative width at that moment, only for
the cells concerned and only as far as it must.

What a dead hub's width does to a shrinking bound is in [held rows](held-rows.md). How depots first noticed a dead hub
is in [silent hubs](replaced/silent-hubs.md).
