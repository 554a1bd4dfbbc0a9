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
1.25 s. It nearly always has, and the depot then stays fresh until 8.4 s. That bit has since become [a finer measure](replaced/margin-of-a-move.md).

### Stale too soon

Erring towards stale has a limit too: not before 6 s. The simulation excused 265 of 100,000 seeds for breaking that, and a
long `chaos` run broke it 15 times. I had taken it for the price of proof. Nearly all of it was a clock read *once*, badly.

| Cause | Mend |
|---|---|
| A welcome waited out a pause of the depot, and was its only reading of the hub's clock. | The welcome says how long the hub took, so the depot knows the round trip. If that is over 0.45 s it waits for another pulse. |
| A new welcome on the same link threw a good reading away. | Keep it. |
| A hub's first pulse from a root waited out a pause or a cut. | It asks for another before it reports. |
| A slow read barrier replaced a root's tight bound on the leader's clock with a loose one. | Keep the tighter. Found by reading; it is my guess at the 15, which were not traced. |
| A depot that restarted with a full disk advanced its coverage, and could not vouch for it. | It waits until that coverage is 8 s old. |
| After hours of pause, a depot reported on a link whose clock had drifted. | Expire links first. |

The simulation now demands the full 6 s unless the plan slows a link. At b6fc0b4 none of 40,000 seeds fails, and 3 are excused.
Its own idea of "confirmed in" changed in one way: a report that stops short of the present, as on a full disk, confirms only
the moment that it reaches.

Two other ways out were rejected. Answering 503 while unsure would let one slow depot silence the control room. Trusting
`covered_to` while the proof is under 10 s old would hide a quiet sensor for up to 13 s at a depot whose clock is a little ahead.

## Log time

Log time can never go back, so one bad step forward is permanent. It runs on the monotonic clock and is steered:

- If the depot's wall clock and the root's agree, it follows at once.
- If only the root says so, it follows after 12 s, so that a depot with a wrong clock is current within the promised 30 s.
  It does not follow by more than 25 hours, unless its own wall clock has never agreed with the root's.
- If it is ahead, it loses 5% until it is not. Faster would hide a silent sensor, and so did losing it in a step at each pulse.

That leaves the root's own clock. If it stepped an hour ahead for a minute, 1,500 logs would follow and take 20 hours to
come back. If they did not follow, all would be stale. So the root itself believes a large step only once it has lasted
10 minutes. A root that *starts* with a clock that is under 25 hours out is believed ([beyond that it asks](wrong-clock-at-boot.md)); that is the remaining exposure, and it costs bytes and
true log times but no wrong answer.

When the root did come to believe a step forward, every depot was stale until it had followed. Now depots are told 30 s
before answers show it. Coverage from the future is still fresh by the monotonic clocks, so nobody turns stale.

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
