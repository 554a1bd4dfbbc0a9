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

## Rows that were held for minutes

**Problem.** The harsh half-hour run (seed 73105) had a row 217 s behind a source, and the two-hour run (seed 903511) one 168 s behind.
A held row set the worst recovery. We listed every hold in both records, with the rows in the kept snapshots and the faults around them.

**The two headline figures were not the length of a hold.** The first hold was seen for 27 ms. The figure is how far a row is behind
a *source*, so it takes in the whole absence of a depot that returns during the hold. Of the spells in which a row fell over 12 s behind, the longest were 84 s and 83 s.
Every held row in the snapshots had a bound that scales: a mean, or a percentage. There were two causes.

**A dead hub's width stays with an absent depot, and the bound shrinks.** d0701 went offline at 1,503.8 s, and its hub lost power 21 s later
while nearly all hubs were throttled, and so by the code had not parked it. The root then knows only the hub's interval less the exact values of those that left, so all of
its width remained: 0.26, on a sum of about 15 that is wanted to 1%. Whenever that sum was under 13 the row was held. The last hold
ended at 1,755 s, the second in which d0701 came back. The width saved nothing, since that sum moves in whole units.

| Option | Verdict |
|---|---|
| Narrow the orphan at the root | Cannot be done. Only the dead hub and the absent depot knew the value |
| Grant less to every mean whose count can change | Slow ones would pay in every beat, and bytes are what throttles hubs |
| The root keeps each row's lowest recent bound | State for every cell, and a round of grants whenever it moves. Not built |
| **A scaled value that moves in leaps is [sent exact](../crates/protocol/src/tracks.rs)** | Chosen. It needs no state, and an interval would have been broken at each leap anyway |
| **A hub that is short of budget parks after 40 s, not 120** | Chosen. It would not have saved d0701. A shorter wait would also park the many depots that are cut off for seconds |

`traffic --seconds 200` gave a mean share of 0.325% before and 0.324% after, and 0.362% both times with `--profile thrash`. Those fleets have few
such queries, and **we did not measure the cost on ones that have many.** A row whose bound shrinks slowly can still be held until the depot is back.

**One hub was granted what another had yet to give up.** Sixteen rows of one region were held together for 8 s, though their counts were constant.
After an adoption the root lowers the rate for all, and it worked out the new rate as if everybody narrowed at once. But the adopter hears first,
and a throttled third hub may not report for many seconds. The record cannot show that. We saw it in simulation, by printing the parts of each held mean whose count had
not changed: 4 in 3,000 seeds, each with a cohort still above the new rate. The rate now counts what each live cohort really uses.

A hold can still last as long as a throttled hub takes to report, if the bound shrinks under that hub's interval.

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

A paused hub's kernel goes on acknowledging, so only its missing pulse gives it away. [That was the slow case](replaced/silent-hubs.md).
