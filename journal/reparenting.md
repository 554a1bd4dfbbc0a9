# Moving depots between hubs

**Problem.** The root holds only the *sum* over a hub's depots. When the hub dies its depots move, and its last report may
or may not have arrived. Recovery time is the figure that matters most.

## Options

| Option | Why not, or why |
|---|---|
| Keep every depot apart all the way to the root | Moves are free, but the model puts it at 2.44% of raw: over the limit when calm. |
| Keep the dead hub's sum until *all* its depots have reappeared, then swap | With 1% of depots offline, a hub of 38 has one missing a third of the time. It would block the rest for minutes. |
| **Subtract each depot's old values, recomputed at the root's cursor** | Chosen. The root's cursor settles whether the last report arrived. |

## What changed from the first design

**Adoption is its own step.** It was to ride in a report, with old values, new values and entries together, so the hub
had members that were announced but not acknowledged, and reports that might be refused for another member's sake. Now
an adoption only moves values from one cohort to another *at the cursors that the root already has*. No row's truth
changes. The sync that answers it hands the hub its new copy and its new grants, and an ordinary report follows. It costs
one more round trip on the wired link.

**A whole cohort needs no values.** All depots of one home try the same fallback first, and the hub waits for a lull. If
everybody came, the root hands over its own intervals, and the allowance with them. The adoption is then a list of ids.

**A parked depot is a cohort of one.** A member that has been away for 8 s is split off with its own intervals. The first
design kept it as a special kind of member. As an orphan it needs no new rules: coming back is a whole adoption, and a
lost disk or a retirement releases a cohort in which everybody is doomed.

**Relative bounds spend 7/8, not 1/2.** After a subtraction, both the orphan and the adopter use width for the same
readings. The first design therefore let everybody use only half, always. Since the root now answers an adoption before
any report follows it, it lowers the rate then, for the cells concerned and only as far as it must.

## Noticing that a hub is gone

| Failure | Noticed by | After |
|---|---|---|
| Killed | The reset | At once |
| Packets dropped | The kernel still holds the last report, unacknowledged | The next beat, and 0.5 s more than a handshake took |
| Paused, or behind a proxy that swallows bytes | An unanswered report | The next beat, and 0.45 s more than an answer usually takes |
| Cut off from the root | The hub says so | The same signs on its own link, and 0.75 s |

Dropped packets were first noticed by the connection's own 2.5 s timeout. Asking the kernel whether the report has been
acknowledged costs no packet and closes nothing, so it can be done much sooner. With the hub doing the same on its own link, recovery from a
hub cut off from the roots fell from 7.2 s to 1.8 s (`bench blackhole --variant from-roots --hubs 3`, one run each).

A standby connection to a fallback hub, over which the root could call a dead hub's depots, was considered and not built: the root learns
of silence no sooner than the depots do. Instead a depot *makes before it breaks*. It keeps the doubtful link while it
tries others, so a false alarm costs a handshake, and the doubt can start early.

After an ordinary cellular drop a depot should return home, not to whichever hub's dial happened to be in the air. So a
fallback that connects is asked only after home has had one fresh try.

That fresh try was at first skipped if home had *refused* a dial, since a refusal means a dead hub. But a cut link can
refuse too, as a router or a proxy does, and a region then came back scattered over whichever fallbacks its depots were
dialling. A refusal now counts only if it came after the fallback was dialled.

A paused hub's kernel goes on acknowledging, so only its missing pulse gives it away. [That was the slow case](silent-hubs.md).
