# Missing data must not clear an alarm

**Status.** It stands. [Bugs since](bugs/by-decision.md#alarms).

**Problem.** A region has one warm unit, and so an alarm. Then one of its depots drops out, and the warm unit cools. The
row reads 0, but nobody knows what the missing depot reads. In a snapshot that row looks like any other stale row, and
alarming on all of those would raise every national query whenever one of 1,500 uplinks dropped. So something has to
remember the alarm.

**Choice.** Alarms are part of the roots' replicated state. An alarm clears only when its row has stayed within the
limit while its *coverage* advanced by 5 s, which a dead depot prevents.

**What decided it.** Only replicated state survives a restart and gives the same answer at every root. Without the 5 s
wait, both fault tests of alarms fail: the alarm clears in the seconds after its depot is killed or its sensor stops.

## Who remembers

These options were weighed by argument, and only the last was built.

| Option | A root restarts | Two roots are asked |
|---|---|---|
| Prometheus rules over `/metrics` | the series vanish, so the alert resolves | the same |
| Each root, in memory, as Prometheus pairs do | forgets, and its alert lapses | may differ |
| Each root, reading its alerts back from Alertmanager | needs an Alertmanager, which keeps them only in memory | may differ |
| The replicated state | keeps them | the same |

The leader judges once a second and commits only changes, so a quiet network adds no log entries.

It is not enough to clear an alarm when its row is "inside the limit, with no stale source", because a depot that has
just died is not stale for almost 7 s.

In Alertmanager, an alert that is not renewed resolves, which is again missing data clearing an alarm. So ours last a
week and are ended explicitly. The price is that a network that is thrown away leaves its alerts behind.

## Wrong guesses

- We took a row with a `covered_to` to be fit to judge. At 40 hubs, `pallets_in_transit` raised a critical alarm at
  start-up: "it was 0, with an alarm below 10000". Every depot was covered, and no sensor had read yet. A breach that
  missing readings could undo now waits 10 s while the row has stale sources.
- The test for "possibly breached" waited for a steady sum to be inexact, and timed out twice. A value that does not
  keep moving is reported exactly, whatever its bound.
- A unit test showed that metric labels were escaped, and they were, twice: the library does it too. Only a real
  Prometheus, asked for a region with a quote in its name, found nothing.
