# No move for being late when everyone is

**Status.** It stands. [A later entry](busy-hubs.md) deals with one hub that is late alone.

**Problem.** On starved machines, and after an outage of the whole country, the root moved depots that nothing could help, and the moves added to the load. Two cases in the simulator were listed as known issues.

## Starved hubs

Five hubs each run for a fifth of the time. We had guessed that one rule would do: move nobody while most hubs are slow. It took four, each found in the trace that the last one left.

| What the trace showed | Cure |
|---|---|
| The first silent hub looks just like a paused one, so its depots must be placed. The new hub read that after the old was back | The root *withdraws* a place when the old hub speaks again, or the depot is adopted elsewhere |
| The hub acted on the place before it read the withdrawal | A hub that has been held up reads on for 20 ms first |
| Hubs that stalled for 2 s were never known to be slow, since their watchers stalled too | Such a hub dates its `Idle` from the start of the stall |
| A hub spoke before it had read its depots' reports, so they seemed overdue | While most hubs are slow, that word judges nobody, and a silent hub keeps its depots from slow ones for 3 s |

A place that simply expired would have needed no new message. But a hub that is always a second late would then never take a dead one's depots. That was not built.

## A move that meets another

The known issue blamed a cohort that gained a depot. The traces showed a report that moved the cursor just after a depot was placed, so that its adoption was refused 1.3 s later. The root now *renews* the place as it applies that report.
A renewal at first welcomed a depot that had taken back its request, so a hub obeys one only while the move is under way. One slow timing was left: a call had gone out just before the depot's standby link was known, and the next waited 6 s.
Coverage got over 6.6 s old in 5 of 100 timings, then in 1, and now in none.

## A crowd

A stale depot that reaches a fallback is left 4 s to reach its own hub. In a crowd it is left 12 s. A dead hub's depots never wait, and have no cap. They go to their first standby, 128 at a time in turn with the next, unless it has their configs.

## What the first attempt missed

At [twenty times Coldway](a-roots-running-cost.md#twenty-times-coldway-a-miss) there were still 3,005 moves, and the start took 82 s and 229 core-seconds of a root. That run was not traced. Reading the code gave three likely causes:

- A crowd was counted by requests, but a member that comes back to its own hub makes none. Late depots now count.
- A hub that stalled for over 3 s lost its depots, though they were stale already. It now keeps those for 12 s.
- With no cap at all, a new fleet's configs queue for longer than depots wait. So first places are paced again, and only those.

Each of the first two has a test, but **that run has not been repeated.** We also tried sparing a silent hub's *fresh* depots for 3 s just after a storm. Tests showed that this delays the recovery from a hub that fails just after a start, so it went.
