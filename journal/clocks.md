# Time

**Problem.** Coverage is stated in wall time, windows are in wall time, and a source must be shown stale within 10 s. Yet
any clock may be an hour out or step, and a confirmation may be delayed for as long as a hub is paused.

## Staleness

| Option | Why not, or why |
|---|---|
| `covered_to` against the root's clock | A depot whose clock is an hour ahead looks fresh for an hour after it dies. |
| When the root last *received* word | A paused hub delivers old confirmations. |
| **The child echoes its parent's monotonic clock** | Chosen, together with the first. Each level keeps a lower bound on the clock above it, so delay, pauses and drift all err towards stale. |

Depots echo the *hub's* clock, and the hub translates. They were to echo the root's, but then every depot would need
word from a new leader before it could be fresh again. This way a hub can vouch for its depots in its first report.

A depot turns stale at 6.8 s, not 10: it lists a sensor as silent after 3 s, and the two must add up to under 10 s even
while its log clock is being slowed by 5%.

That left a fault only 4.8 s after a beat, and in `bench chaos --hubs 40` on a busy machine two faults made depots stale for
0.4 and 1.4 s although they had a path. So a cursor now says, in one bit, whether every unlisted sensor logged within
1.25 s. It nearly always has, and the depot then stays fresh until 8.4 s.

## Log time

Log time can never go back, so one bad step forward is permanent. It runs on the monotonic clock and is steered:

- If the depot's wall clock and the root's agree, it follows at once.
- If only the root says so, it follows after 12 s, so that a depot with a wrong clock is current within the promised 30 s.
  It does not follow by more than 25 hours, unless its own wall clock is provably wrong.
- If it is ahead, it loses 5% until it is not. Faster would hide a silent sensor.

That leaves the root's own clock. If it stepped an hour ahead for a minute, 1,500 logs would follow and take 20 hours to
come back. If they did not follow, all would be stale. So the root itself believes a large step only once it has lasted
10 minutes. A root that *starts* with a wrong clock is believed; that is the remaining exposure, and it costs bytes and
true log times but no wrong answer.

The ledger forgets old windows by the median of the depots' covered times, never by one clock.

## A restart hides time

Log time cannot show how long a depot was down if its clock was wrong at either end. Six seeds in 100,000 found a sensor
that had been quiet for 10 to 13 s while its depot was fresh again and, by log time, forbidden to list it.

| Mend | Result |
|---|---|
| Skip log time 3 s ahead when the log is ahead of the wall clock | The first attempt. It misses small errors, and those six seeds. |
| Report, but vouch for nothing until each sensor has spoken or 3 s have passed | Mended all six. But 6 of 12,000 seeds then showed a depot as stale although it was freshly covered. |
| **Do not report until then** | Chosen: none of 12,000. It delays coverage after a restart of under 3 s, by at most that, and by under a second when every sensor is working. |

## What cannot be had

Take two worlds. In one, clocks are true and every message takes *d* to come down and no time to go up. In the other,
messages come down at once and take *d* to go up, and the depot's clock is *d* ahead. Every node sees the same messages
at the same readings of its own clocks in both. Now let the depot die, with one sensor last heard *q* before its last
report. If *q* is up to 3 s, that sensor may not be listed as silent. So in the second world the depot must turn stale
10 s − *q* − *d* after the root's clock reads `covered_to`, and in the first it may not before 6 s. For *d* over 4 s − *q*
no rule does both, and we keep the 10 s. The argument needs *every* message to be late, since one quick round trip tells
the worlds apart. That is the only case that the simulation still excuses.
