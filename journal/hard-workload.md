# The hard workload: bounds set its cost, not the number of rows

**Status.** It stands.

**Problem.** The standard workload flattered the protocol. 1,000 queries cost hardly more than 300, because they share their
cells, and a calm network used a fifth of its limit, so recoveries seldom met the limit. We wanted a plausible workload that
costs 0.55 to 0.9% in steady calm at 523ac1b, fixed before the protocol changed.

**Tried.** All have jittering probes, loading peaks, labels that cut across hubs, and about 15,000 groups. Shares are steady,
at 40 hubs with seed 1, from `tiertrack-lab traffic`.

| Queries | Share |
|---|---|
| The standard workload | 0.33% |
| One or two label filters each; counts across hubs within 5 to 25, extremes within 0.5 to 1 °C | 0.33% |
| Mostly one filter, and some with none; counts within 2 to 10, extremes within 0.3 to 0.5 °C | 0.48% |
| The same with every bound halved | 0.67% |
| **Chosen:** counts within 1 to 5, extremes within 0.2 to 0.5 °C, means within 0.05 to 0.1 °C | 0.60% |

Real processes on cellular links gave 0.63% for the chosen one. Five other seeds gave 0.58 to 0.60% in `traffic`, one of them after ten minutes,
and 4 hubs gave 0.56%.

**A wrong guess.** We expected rows to set the cost. Nearly three times as many groups cost nothing more: a group of a few
sensors is quiet, and a quiet cell is free. What costs is a busy cell that every hub has a part in, because its allowance is
split 40 ways.

**The queries ignore the seed.** Only the fleet, the readings and the faults follow it. Otherwise one seed's draw of exact
queries could decide whether a run fits the limit.

**The sensors follow the fleet.** A fleet with a `probe` label gets the hard sensors. A separate option on every driver would
let hard queries run on quiet sensors by mistake, which flatters the result and shows no sign of it.
