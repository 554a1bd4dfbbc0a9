# How long a depot may count as fresh

**Status.** It stands.

**Problem.** A sensor that has been quiet for 10 s must be listed as silent, or else its depot must be shown as stale. A
depot lists a sensor after 3 s, so the root first had to call every depot stale at 6.8 s. That left only 4.8 s after a
beat in which to repair a fault. In `bench chaos --hubs 40` on a busy machine, two faults made depots stale for 0.4 and
1.4 s although they had a path to a root.

**Choice.** Each cursor carries a *leeway*, in steps of 250 ms, which says how recently the quietest unlisted sensor
logged a reading. The root calls the depot stale just before that sensor could have been quiet for 10 s.

**What decided it.** With a reading every second, a depot now stays fresh for 8.8 to 9.3 s. Together with [changes to
moves](replaced/margin-of-a-move.md), that took the seeds with a depot stale in a double fault from 23 to 10 in 40,000.

| Option | Stale at | Verdict |
|---|---|---|
| One fixed limit | 6.8 s | The first design. |
| One bit, saying that every unlisted sensor logged within 1.25 s | 8.4 s, or 6.8 s without the bit | The second design. The bit is nearly always set, but one reading that is 1.3 s old clears it. |
| **A graded leeway** | 8.8 to 9.3 s | Chosen. A reading that is 1.3 s old costs only 0.5 s. |

## Wrong guesses

- We first rejected the graded form. Among many depots, some depot always has a sensor that logged 1 s before the
  cursor, so the bound for the worst depot is 9 s, less 0.2 s for rounding and slewing. By arithmetic it would gain only
  about 0.4 s. But the depot that is late in a move is a random one, not the worst one.
- A review found that the least leeway, 6.8 s, could hide a sensor until it was 10.04 s old. A log clock that is being
  slowed stretches 3 s of quiet by 158 ms, and a cursor may trail the report by 80 ms. The leeway is now worked out from
  those two figures, and every step of it is 43 ms shorter. No run had shown the fault.
