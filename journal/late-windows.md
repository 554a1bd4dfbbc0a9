# Judging every window, however late

**Status.** It stands. [Bugs since](bugs/by-decision.md#late-windows).

**Problem.** The judge looked only at the three windows on show, and only at complete ones. Seen from outside: a maximum of
25 against a limit of 8 raised nothing if its depot was offline for two windows; one absent depot kept a region's mean from
ever being judged; and a count `below` 1 rang for the hour before the network existed. One snapshot served all alarms, so at
two million rows it was refused, the error was dropped, and every alarm stopped.

**Which windows to judge.** These were weighed by argument. Only the last was built.

| Option | Cost or flaw |
|---|---|
| Look further back, say 100 windows | An outage can always be longer, and each round costs 33 times as much. |
| A watermark for each query | One dead depot holds it back for all groups. A late reading lands behind it. |
| A watermark for each row | 670,000 of them change with each window in the fleet above. Late readings still land behind it. |
| The leader compares the ledger with its last copy | A new leader has no last copy. |
| A replicated backlog of windows, which entries and cursors add to | One small log entry each time that windows end. |

The backlog only has to be a superset, because a second record says which windows each trouble has already raised an alarm
for. That is why a late depot adds its stretch of time to every watched query, without asking which of them it feeds.

**What a missing depot may raise.** A mean of the depots that are present is as true as any stale row, so it raises `breached`.
A count that is too low because a depot is missing would do so at every outage, so it raises only `possibly_breached`, and
nothing if all of its depots are missing. The `stale` alarm covers that.

**How long a late alarm stands.** Current data clears it in 5 s, but Alertmanager's default `group_wait` is 30 s, and it pages
nobody for an alert that was resolved meanwhile. So it stands for 60 s.

**Wrong guesses.**
- I first meant to keep one range of windows in each alarm, and to treat all of that range as reported. A catch-up comes in
  steps, so a later step's breach can fall inside the range of an alarm that has already cleared.
- I took `covered_to` to be null already in a row with no sensors. It was if none had ever matched, but not once the last was
  retired. A count `below` would then have rung for that group for ever.
