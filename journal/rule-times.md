# A rule starts at the root's cursor, and ends where the depot hears

**Status.** It stands. [Bugs since](bugs/by-decision.md#rule-times).

**Problem.** An operator puts or deletes a rule at some moment, and each depot must find that moment in its log. But a log's times come from a clock that may have been wrong at any boot in an outage.
Up to 0.3.0 the root [estimated each log's lead](replaced/rule-change-at-fast-clock.md), depots [offered their starts](replaced/log-leaps-past-a-rules-end.md), and the root guessed at which of them the log had leapt.
Five known issues were left. In two an excursion was never listed, and one was marked "no fix is possible". About one seed in 5,000 still ended a rule wrongly.

It is not possible, as long as the end must fall exactly. A depot that was off for 600 s and one that booted 600 s fast have the same log.

**Choice.** Give up the exact place, and use the two facts that need no clock:

- What is logged after a request cannot have been covered before it. So a rule **starts at the root's cursor** for each depot.
- What a depot logs after it has heard of the end is after the end. So it **ends where the depot hears**, which is a record in its log.

A rule then errs only by listing too much, and only for a depot whose coverage trailed. The options were weighed by reasoning, and only this one was built.

| Option | Why not, or why |
|---|---|
| Go on placing by log time | It loses excursions, and each fix was one more guess. |
| Go by the readings' own times | A slow gateway would silence a new rule, and no ended rule could ever be forgotten. |
| Use dates where a stretch of log is *proved* true, and cursors otherwise | It would spare most outages their extra pages. But "proved" is state outside the log, so two reports of one stretch could differ, and there would be two ways to test. |
| End at the first report that reaches the present | It needs no record. But a link that drops during a catch-up puts the end off each time, and after a restore the rule would hold to the present. |
| **Cursor and hearing, always** | Chosen. |

**What it costs.** A rule that is deleted during a depot's outage can page for the rest of that outage. Each rule keeps 8 bytes for every depot.

## How the root learns of the end

The cursor's `ending` names the first end that the depot has heard of and not yet reached, and is nearly always empty, so it costs no bytes. A cursor with "the version heard by now" would have changed at every edit.
The root cuts runs at a cursor, so a catch-up stops at the record. A depot that is current needs no such stop: nothing has been written since.

A quiet depot seals its log up to the present before it logs that it has heard. Otherwise the record would follow its last reading, and a door that was left open in the outage would never be confirmed by its period.

A hub that cannot hear the root could keep a deleted rule in force with its coverage fresh. So the root takes no step without the end once 1.5 s have passed, as it already did for a start.

A depot that has heard of its retirement seals no further, so a rule that ends while it is out ends there at the retirement. Seeds 1483 and 1674 called that too early, since the judge
wanted the log time of the rule's end from any depot with a period. The judge was wrong: the retirement had cut every run. Of such a depot it now wants the log time of the last edit before it heard.

## Overlaps

A rule and its replacement now always overlap, and for a whole outage if there is one. A run that both found used to be listed under the first to confirm it, if they had one start. Over hours that hides too much:
with `> 8` replaced by `> 5`, a unit that jumps to 9 for a minute and stays at 7 all night would be listed for the minute. They are now one excursion only while they also agree on the end.

## What is left

A copy or an old disk that turns up after another disk has heard of the end is not judged by the old rule.

## Retired sensors

A new rule used to leave out a sensor whose retirement was covered. But a clone, an old image or a broker can still bring its earlier readings, and their runs went unlisted (seed 101309).
A rule now leaves out only the sensors of depots that were retired before it. That costs each new rule a place in its layout for every retired sensor.
