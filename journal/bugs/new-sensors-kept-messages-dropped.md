# A depot dropped the kept messages of a sensor that had been added there

**Found by** an outside test of the [fix for moves](moved-sensors-messages-dropped-by-both-depots.md).

**How it showed.** A probe was added at a cut-off depot. Ten of its messages were acknowledged, none counted, and nothing said so. The same went for a sensor that was moved there and then retired.

**Cause.** Kept readings were logged only for a sensor that a move had brought, and that was still working. A config has the time of a move, and not of an addition.

| Option | Why not |
|---|---|
| Log all that is kept of that name | Up to 20 minutes, or a whole outage, of a probe on a warm bench would count, and page |
| Log what came after the last confirmed report | Confirmations trail by seconds, so readings from just before the addition would count at a linked depot |
| Put the time in the layout | The catalog is a frozen format |
| **Ask the roots when that version was applied** | Chosen. They have that, and are asked only if something is kept |

**Fix.** `Body::WantApplied`, in `strangers.rs`.

A sensor that has been retired again needed [a second fix](kept-readings-of-a-retired-sensor.md).

**Cost.** One small question for each such change. The readings count a round trip after the depot hears, so perhaps as late ones.

**Test.** `what_a_depot_took_of_a_new_sensor_before_it_heard_counts_from_when_that_was_added`.
