# Time, when any clock may be wrong

**Status.** It stands, as amended by [the roots' time](network-time.md).

**Problem.** Coverage and windows are stated in wall time, and a depot that has gone quiet must be shown as stale within
10 s. Yet any clock may be an hour out or may step, and a report may be delayed for as long as a hub is paused.

**Choice.** Each child echoes its parent's monotonic clock, so that any delay makes it look older and never fresher. A
depot's log time runs on its monotonic clock and is steered towards the root's time. The root believes a large step of
its own clock only after 10 minutes.

**What decided it.** Each simpler rule has a case in which a dead depot looks fresh. The details were settled in
simulation: 265 of 100,000 seeds once showed a depot as stale too soon, and afterwards 3 of 40,000 did. The evidence on
clock steps is from simulation, since [the clock steps of the early `harsh` runs never reached the
daemons](runs/promises.md#clock-steps-and-power-cuts-on-real-processes).

## Staleness

| Option | Why not, or why |
|---|---|
| `covered_to` against the root's clock | A depot whose clock is an hour ahead looks fresh for an hour after it dies. |
| When the root last *received* a report | A paused hub delivers old reports. |
| **The child echoes its parent's monotonic clock** | Chosen, together with the first. Each level keeps a lower bound on the clock above it, so delay, pauses and drift all err towards stale. |

Depots echo the *hub's* clock, and the hub translates. They were to echo the root's, but then every depot would need to
hear from a new leader before it could be fresh again. This way a hub can vouch for its depots in its first report.

At first a depot turned stale at 6.8 s, not 10. It lists a sensor as silent after 3 s, and the two must add up to under
10 s even while its log clock is being slowed by 5%. That limit has since become [a graded one](leeway.md).

### Stale too soon

Erring towards stale has a limit too, because a depot must not be shown as stale before 6 s. The simulation excused 265
of 100,000 seeds for breaking that rule, and a long `chaos` run broke it 15 times. We had taken this for the unavoidable
price of proving freshness. In fact nearly all of it came from a clock that was read *once*, and badly.

| Cause | Fix |
|---|---|
| A welcome was delayed by a pause of the depot, and was its only reading of the hub's clock. | The welcome says how long the hub took, so the depot knows the round trip. If that is over 0.45 s, it waits for another heartbeat. |
| A new welcome on the same link threw a good reading away. | The reading is kept. |
| A hub's first heartbeat from a root was delayed by a pause or a cut. | The hub asks for another before it reports. |
| A slow read barrier replaced a root's tight bound on the leader's clock with a loose one. | The tighter is kept. We found this by reading, and guess that it caused the 15 violations, which were not traced. |
| A depot that restarted with a full disk advanced its coverage, and could not vouch for it. | It waits until that coverage is 8 s old. |
| After hours of pause, a depot reported on a link whose clock had drifted. | Links expire before anything is reported. |

The simulation now demands the full 6 s unless its plan slows a link. At b6fc0b4 none of 40,000 seeds failed, and 3 were
excused. The simulation's own idea of when a depot has confirmed its coverage changed in one way: a report that stops
short of the present, as on a full disk, confirms only the moment that it reaches.

Two other ways out were rejected. Answering 503 while unsure would let one slow depot silence the control room. Trusting
`covered_to` while the proof is under 10 s old would hide a quiet sensor for up to 13 s at a depot whose clock is a
little ahead.

## Log time

What this says of the root's own clock was so until 0.4. [Only the roots' clocks decide the time](network-time.md) has what replaced it.

Log time can never go back, so one bad step forward is permanent. It runs on the monotonic clock, and is steered by
three rules:

- If the depot's wall clock and the root's agree on a later time, log time follows at once.
- If only the root says so, it follows after 12 s, so that a depot with a wrong clock is current within the promised
  30 s. It does not follow by more than 25 hours, unless the depot's own wall clock has never agreed with the root's.
- If it is ahead, it runs 5% slow until it is not. Losing time faster would hide a silent sensor, and so did losing it
  in one step at each heartbeat.

That leaves the root's own clock. If it stepped an hour ahead for a minute, 1,500 logs would follow and take 20 hours to
come back. If they did not follow, all would be stale. So the root itself believes a large step only once it has lasted
10 minutes. A root that *starts* with a clock that is over a minute from the recorded time [asks other
machines](wrong-clock-at-boot.md). What remains is an error of under a minute at boot, one that nobody can overrule, and
one that lasts 10 minutes. These cost bytes and true log times but no wrong answer.

At first, when the root did come to believe a step forward, every depot was stale until it had followed. Now depots are
told 30 s before answers show the step. Coverage from the future is still fresh by the monotonic clocks, so no depot
turns stale.

The root forgets old windows by the median of the depots' covered times, and [never faster than it has seen time pass](bugs/clock-ahead-erases-windows.md).
Since then, too, [followers go by the leader's time, and a lasting step needs other machines' support](replaced/one-roots-wrong-clock.md).

## A restart hides time

Log time cannot show how long a depot was down if its clock was wrong at either end. Six seeds in 100,000 found a sensor
that had been quiet for 10 to 13 s while its depot was fresh again and, by log time, forbidden to list it.

| Fix | Result |
|---|---|
| Skip log time 3 s ahead when the log is ahead of the wall clock | The first attempt. It misses small errors, and those six seeds. |
| Report, but vouch for nothing until each sensor has sent a reading or 3 s have passed | This fixed all six. But 6 of 12,000 seeds then showed a depot as stale although it was freshly covered. |
| **Do not report until then** | Chosen. None of 12,000 seeds failed. It delays coverage after a restart of under 3 s, by at most that, and by under a second when every sensor is working. |

## What cannot be had

On a link that is always slow, no rule can both show a depot as stale by 10 s and never show it as stale before 6 s.

Take two worlds. In one, clocks are true and every message takes *d* to come down and no time to go up. In the other,
messages come down at once and take *d* to go up, and the depot's clock is *d* ahead. Every node sees the same messages
at the same readings of its own clocks in both. Now let the depot die, with one sensor last heard *q* before its last
report. If *q* is up to 3 s, that sensor may not be listed as silent. So in the second world the depot must turn stale
10 s − *q* − *d* after the root's clock reads `covered_to`, and in the first it may not before 6 s. For *d* over 4 s −
*q* no rule does both, and we keep the 10 s. The argument needs *every* message to be late, since one quick round trip
tells the worlds apart. That is the only case that the simulation still excuses.

## Restarts that carried log time ahead

After a restart nothing is logged within 1.2 s of the last write, and the first report used to cover all of that, though it lay in the future.
A second report then had to write a later time, and the next restart added its 1.2 s to that. A few restarts within seconds gave receipts that
were over 250 ms ahead. A report now covers those 1.2 s only as the clock passes them.
