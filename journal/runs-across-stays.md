# Two excursions over the same hours

**Status.** It stands.

**Seen from outside.** One warm stretch had two uncut excursions, after a hole's log turned up, and after a sensor moved away and back. The promise is at most one for each true run.

**What it was.** In both recordings the second excursion is made only of readings that were logged after a break or after the return. Each of those begins a new stay, a reading counts in the stay that it is logged in,
and runs go by stay. So each stay has one excursion for one run of its own. The outside check had joined the stays. `cases/runs_across_stays.rs` has both stories, and the same readings within one stay, which add nothing.

**Why it stays so.** To join them, a depot would need the earlier stay's readings, and after a hole those are just what nobody had. The roots could merge excursions that overlap, but they have no readings to tell whether a cold one lay between.
A second entry costs someone an acknowledgement, and a wrong merge changes an auditor's record.
