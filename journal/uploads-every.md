# Loggers that upload in batches

**Status.** It stands. [Bugs since](bugs/by-decision.md#uploads-every).

**Problem.** With a `period`, a value stands until the next reading, so a run is confirmed once `for` passes with nothing logged. A logger that uploads every hour, and whose last sample was a
five-minute spike, so raised an excursion under a rule of 30 minutes. The next upload showed that it had not happened, but it had paged.

**Choice.** `uploads_every` says how long readings may be on their way. The lack of a reading then confirms a run at

    max(first logged + for, last logged) + uploads_every

and a sensor is silent that much later.

| Deadline | Why not |
|---|---|
| `max(first + for, last + uploads_every)` | The least that would do. But with `1h` it is due at the very moment of the next upload, so one second of jitter pages |
| `first + for + uploads_every` | Right for any one reading: one taken within `for` arrives by then. But a logger that is draining an old backlog has just been heard from, and would be taken for silent |
| Twice `uploads_every`, as for `period` | It delays a true alarm by another hour, for no reason that can be stated |

## It is not a function of the log alone, and need not be

A further upload moves the deadline. So a depot that rebuilds its state may take a run for unconfirmed that the root has open. Searching the run for an earlier lapse looked like the cure, and was not built, because it is worse: once
`uploads_every` had been lowered, it would find a lapse that had never been reported, mark the run confirmed, and never list it. Erring the other way costs nothing, since the root ignores a second confirmation and an end that
it has no use for. So such a sensor always reports the end of a run that is older than `for`.

For the same reason a change of `uploads_every` needs no record in the log, as a change of `period` does. It applies to whatever has yet to be reported.

## A label of that name

A fleet of an earlier release may have one, with texts such as `weekday`, and queries that read it. A column stays a label for as long as the catalog has it as one. The roots fill in `Fleet::always_labels`, since only they know.
