# A simulation that tries to break the promises

**Status.** It stands. [Bugs since](bugs/by-decision.md#simulation).

**Problem.** The state machines were written whole before any of them had run. Their worst bugs need two or three faults
within a second of each other. Real processes would take days to meet such a case, and could not then repeat it.

**Choice.** `tiertrack-lab sim` runs the real state machines of depot, hub and root, through the real wire format, in
virtual time. A seed draws the network, the queries and the faults. An oracle that shares no code with the product
checks the answers after every committed command.

**What decided it.** A seed costs 37 to 48 ms of processor time, and 100,000 seeds cover 231 simulated days. The
simulation catches all 14 bugs that we planted. [Its runs](runs/simulation.md) are logged separately.

## Design

A seed draws 1 to 4 hubs, 2 to 10 depots, 1 or 3 roots, random queries and settings, and up to 16 faults of a few kinds.
Of the seeds, 70% heal and must come to rest, 20% keep some faults for ever, and 10% have none. Commands are committed,
and so answers checked, at least twice in a simulated second.

| Choice | Instead of | Why |
|---|---|---|
| Byte streams with retransmission | Dropping messages | TCP loses no single message. It delivers late, even after the sender's death. |
| One log that loses a suffix at a leader change | Running openraft | That is all that the state machine can see of Raft. The real group has its own tests. |
| Queries drawn as structures, and printed as SQL | SQLite as the oracle | It shares no code with the product, and is cheap enough to run after every command. |
| Truth from receipts, checked through `State::answers` | Invariants on cohorts | The insides were rewritten several times, and the oracle hardly changed. |
| Crashes that are triggered by a lookup, an adoption or a parking | Random times alone | A move lasts only a few hundred milliseconds. |
| Outages of hours as one jump in time, during which only sensors run | Simulating every redial | An hour would cost as much as twenty seeds. A few cuts do last up to half an hour. |

The oracle takes two hints from the root's cursor: which disk a report came from, and under which version of the
queries. It checks the first against the counted readings, and against the reports that each disk really sent.
`--shrink` drops the faults that a violation does not need, and most bugs came down to between one and six.

## What we had wrong

**We expected wrong counts and lost readings, in adoption.** None of [the first bugs](runs/simulation.md#the-first-bugs)
was of that kind. What broke was progress, and mostly through [the per-hub traffic governor](replaced/governor.md).

**A clean run hid what we had excused.** We loosened several checks on the way to a run without violations. [An
audit](runs/simulation.md#where-the-checker-asked-less) switched each strict form back on, and found real gaps, one of
them a wrong value. The last line of a run now counts every excuse.

**Small worlds do not test a path that only large ones take.** 40,000 seeds missed [a wrong
maximum](runs/review.md#one-wrong-answer) that needed over 200 depots.

**A rate of one failure in 100,000 is not a bound.** Other sweeps found [two wrong
answers](runs/stale-seeds.md#the-last-three-and-what-fresh-seeds-found), each in a single seed.

## Planted bugs

`crates/sim/planted/run` applies each patch to a copy and counts seeds until the first violation. The first column of
figures is from just before 95706b3, and the second from the product at 489d221, where all 14 were caught.

| Bug | Seeds, then | Seeds, now | Now caught as |
|---|---|---|---|
| adopt-moved-cursor | 11 | 31 | a settled row is not exact |
| adopt-without-subtracting | 3 | 3 | a row is out of bound |
| count-peaks-twice | | 37 | a row is out of bound |
| forget-unacknowledged-entries | 29 | 3 | null and a number disagree |
| fresh-by-log-time-alone | 272 | 34 | a quiet sensor is not silent |
| grow-before-shrinking | 1 | 1 | allowance is overdrawn |
| hold-with-new-coverage | 3 | 3 | a row is out of bound |
| hub-never-adrift | 59 | 154 | an acknowledged reading was never counted |
| keep-departed-maximum | 39 | | its code is gone |
| mark-ignores-boot | 180 | 5,678 | two logs were mixed |
| no-backfill | 1,160 | 18,488 | null and a number disagree |
| no-floor-after-loss | 39 | 50 | readings are miscounted |
| no-lease-after-restart | **missed in 6,000**; then 27 | 27 | logged into covered time |
| resend-told-entries | 1 | 1 | a settled row is not exact |
| trim-open-windows | 74 | 527 | an interval misses the truth |

Two have become hard to catch. Both were at first "caught" by a seed that failed without any patch, and the script now
checks for that. `no-backfill` is near the script's limit of 20,000, so a hand-written plan now catches it too.

At a3ee375 all 14 were caught again: `no-backfill` after 6,074 seeds, `mark-ignores-boot` after 2,054, and the rest
within 527.

At 74d9529, 24 of 25 were caught: `no-backfill` after 1,598 seeds, and the rest within 411. **`hub-never-adrift` was missed in 6,000,** where that run stopped. Eight hand-written tests fail with it,
such as `depots_find_the_one_hub_that_has_a_root_after_a_long_outage`. By reading, the roots now move such a hub's depots themselves, so the bug needs their standbys to fail too.
`events-of-half-a-step` and `no-lease-after-restart` have been redone since, and were not run again.

The one that was missed at first, `no-lease-after-restart`, needed a restart within a second with the clock set back a little.
Two separate faults almost never made that. It is now one fault, `Reboot`, which also exposed [sensors that were listed
as silent too late](clocks.md#a-restart-hides-time).
