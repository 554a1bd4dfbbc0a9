# Defrosts

**Status.** It stands. [Bugs since](bugs/by-decision.md#defrosts).

**The problem.** A new user's month had 618 excursions, and 616 were defrosts. A longer `for` would hide real failures, and an auditor wants the defrosts listed.

| Option | Against it |
|---|---|
| Leave a defrost's readings out of the rule | It hides the excursion, and a stuck sensor hides every one |
| Send spells to the roots, and join them there | Roots keep a second record that late readings widen, split and cut, as they do excursions |
| A flag in each event | A depot that is cut off in a defrost would leave it set for good |
| **A time for each start: until when it is explained** | Each change of a spell reads the log around it |

The depot works the time out from its log, by the readings' own times. A step tells of each start that it lists, and of each range of starts whose time it has changed, by comparing the log before and after the step.
Nothing is carried between steps, so restarts, moves and restores needed no code. The roots only compare that time with the excursion's end, or with their clock.

**It fails towards paging.** A spell that is going on counts as lasting its `at_most`. So the roots page for a depot that is cut off in a defrost by their own clock, after `at_most`, the grace and 10 s. A spell whose start has been trimmed explains nothing.

**One spell.** An excursion must lie within a single spell and its grace. If spells could be chained, a sensor that flaps would explain a dead freezer for ever.

**Flapping.** At first every turn of a spell was told for each sensor that it could explain. One flapping sensor among eight made 47 events in 3 s, and under a limit of 1% its depot went stale (seed 331789).
A start that is newer than the rule's `for` cannot have been listed, so nothing is now told of it until it is.

**Cost.** For 40 sensors at a reading a second, six hours that were sent in 3 s took 2.35 s of a core with `unless`, and 1.73 s without. All 20 units starting a defrost at once took 0.3 s.
The searches use the log's cache of whole segments, so the depot's own memory went from 3 MB to 17 MB then, and to 30 MB after that upload. It was back at 3 MB in 18 s.
Keeping only one sensor's readings would save that, and would decode each segment again for every unit, which at 20 ms a segment could hold up a siren.

The simulator's judge works the times out again from what the sensors sent. It is exact only where the log is whole, the rule is in force and the sensors have no profile.
