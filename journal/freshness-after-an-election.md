# Proving that a depot is fresh after an election

**Status.** It stands. [Bugs since](bugs/by-decision.md#freshness-after-an-election).

**Problem.** The `failover` benchmark caught a new leader showing every depot as stale, though a depot may be shown so
only from 6 s. Reports are stamped with the leader's monotonic clock, and we had assumed that nothing could be proved
fresh once that leader was gone.

**Choice.** Each root keeps its readings of the last eight leaders' clocks. A root that has just restarted has none, so
it answers 503 until the depots have reported again or would be stale at every other root.

**What decided it.** Every depot had been stale for 12 to 25 ms, with coverage only 1 to 2 s old. After the fix, a run
at 40 hubs had no violation.

## The proof outlives the leader

Each read barrier brings back the leader's clock. That reading, plus the time since, is an upper bound on the clock
whether or not the leader still runs.

Our own fault tests had passed, because they checked that nothing was wrong or moved backward, and not that nothing was
stale too soon. They now check that too.

## A restarted root

A root with no reading of the old clock could call those depots stale, which is too soon, or fresh, which is unproved.
So it answers 503. We got this wrong twice:

- At first it waited only until a depot's coverage was 6 s old, where the other roots wait up to 9.3 s. That [broke
  promise 6 (progress) 23 times](runs/promises.md#the-check-at-d81c153-both-passed) in one run. Waiting as long as they
  do costs up to 3 s more of 503 from that root.
- For a while, a report with no usable age kept the earlier leader's clock. [One lying depot could then hold a lone root
  at 503](runs/review.md#a-sixth-review-99f086e-d94d9aa-and-9f020d5). A report that moves the cursor now always names
  the present leader.
