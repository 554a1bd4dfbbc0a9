# Relabelling and moving sensors

**Status.** It stands. [Bugs since](bugs/by-decision.md#correcting-a-fleet).

**Problem.** A typo in a label could not be corrected, and a row that was left out of a file by mistake was gone for good.
Windows had to stay exact on both sides of a change, even for a depot that was offline when it was made.

**Choice.** A relabel or a move retires the sensor's number, and adds a new number with the same name. The log holds numbers,
so a reading keeps the labels that it was logged under, and nothing that evaluates or merges had to change. The change takes
effect at each depot when that depot hears of it, and every receipt and cursor names the version in force.

**What decided it.** A depot's values at a cursor must be a function of its log, or a move between hubs counts wrongly.

| Option | Why not |
|---|---|
| Apply the change from the moment that the operator made it | An offline depot has already acknowledged readings that it would now have to reject, and a connected one may have reported a second or two past that moment |
| Rewrite history under the new labels | The root's ledger is merged over depots, so it cannot take one depot's part out of a maximum |
| Keep one number, with labels that depend on log time | Every measure would need a range of log time for each member, and `previous` would cross between groups |
| **A new number with the old name** | Chosen. Only this one was built. A depot can have 65,535 numbers in its life |

Times must still rise by *name*. Otherwise a batch that was sent again across a relabel would count under both labels.

## Two things that the old rule for retirement got wrong

**A new query left out every retired sensor.** But an offline depot goes on logging for one, and those readings were in no
row. The simulation's checker made the same assumption, so it never complained. Keeping every retired sensor would leave the
typo's group in every future query. So a query leaves one out only if its depot had been covered past the change when the
query was added ([`retirements.rs`](../crates/query/src/retirements.rs)).

**A cursor's version jumped at the first report after a change.** That is right for queries. For the fleet it meant that a
step of a long catch-up named a version that its readings had not been logged under. The cursor now has a separate `fleet`,
and the depot saves the log time of each change with the change itself.

## A depot that is brought back

By then the root has folded its open windows into the ledger as intervals, which cannot be undone. So it starts afresh as if
it had [lost its disk](replaced/lost-disks.md), with `reset_at`. A new identity would have counted its old log twice.

## Slow sensors

A sensor with a `period` is listed as silent after twice that, plus 250 ms for the difference between true clocks. A depot is
stale within 9.3 s of its cursor, which keeps the other side of the promise. The period is the user's to state. Learning it
from the readings would call a door that is seldom opened dead, and a dying battery normal.

We replayed three recorded traces in the simulation, at their own spacing, with `a_recorded_trace_is_silent_only_in_its_real_gaps`.
A gap is a wait of over twice the period, between two readings or after a sensor's last. No sensor was listed at any other time.

| Trace | Period | Readings | Gaps | Listed as silent |
|---|---|---|---|---|
| A vaccine logger, 37 days (`openmsupply/temperature-sensor`) | 5 min | 10,653 | 1 | 1 |
| Three household tags, a day (`pbielefeldt/ruuvi-plots`) | 5 min | 952 | 129, of which 56 are within the 10 s that may go either way | 128 |
| Six probes, 22 hours (`LMWB/Quattro-Stagioni`) | 5 s | 93,198 | 3 | 3 |
