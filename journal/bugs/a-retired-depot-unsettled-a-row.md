# A retired depot that turned up made a settled row inexact

**Found by** seed 8400914 with `--owe`. A row that had settled at 20 became 14 to 29, and was no longer `settled`, until the depot's next report.

**Cause.** No row waits for a retired depot that has been let go. This one had gone on logging while it was cut off, and its first report stopped where it had heard of a rule's end, inside a window that had settled without it.
That window was open at its cursor, so its hub gave the value an interval, as for any other. A catch-up in steps does the same.

**Fix.** A depot whose sensors are all retired sends its open windows exactly, and so does its hub for those cells. The row is then amended, and stays settled, as it would for a late reading.

| Option | Why not |
|---|---|
| The root holds a settled row that would become inexact | If the depot left again in that window, the row would be held for good |
| No allowance for any window that has ended | A report that leaves just before the end can arrive after other hubs have settled the row. And each depot that is away would cost its hub a further change |

**Test.** The kept plan passed under 2 of 24 timings, and now passes under all.

**Cost.** Those cells are reported at each change, for as long as a retired depot is handing over.
