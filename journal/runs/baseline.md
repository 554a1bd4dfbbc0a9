# The baseline

The baseline is commit **a952973**, the first version that did the main job: bounded answers for 60,000 sensors, fresh,
within the limit. Earlier commits gave right answers, but [were throttled nearly all the time](bench-findings.md).
[The benchmarks of release 0.1.0](release-0.1.0/README.md) give the machine and the commands, and compare that release with it.

We ran `tiertrack-lab bench calm --hubs 40` for the full five minutes:

| Seed | Violations | Mean share | Worst 60 s | Uplink, B/s | Lag p99 | Depot, hub, root: MB | Cores |
|---|---|---|---|---|---|---|---|
| 101 | 0 | 0.445% | 0.816% | 121.3 | 2.17 s | 17.2, 29, 330 | 0.0012, 0.007, 0.12 |
| 102 | 0 | 0.443% | 0.802% | 122.0 | 2.16 s | 17.1, 29, 320 | 0.0011, 0.007, 0.11 |
| 103 | 0 | 0.459% | 0.833% | 122.7 | 2.17 s | 17.2, 29, 327 | 0.0010, 0.007, 0.11 |

It missed the target for uplink, 120 B/s. It also broke a promise at a change of leader, when it showed every connected
depot as stale for a moment.

The baseline's `tiertrack` is driven and judged by the later `tiertrack-lab`, so that both sides of a comparison meet
the same faults and the same checker.

## What the comparisons taught

- **We traded the gain in uplink for recovery.** Uplink was 104 B/s at c4c4cdc and 121 at 489d221, level with the
  baseline again. Five hubs had shown 119.2, under the target; forty did not. `blackhole` went from 2.0–2.8 s to
  1.3–2.2 s.
- **Watch a figure that should be zero.** `throttled_fraction` was 0 outside `flood` at e95a18f, and 6 to 7% in a full
  `calm` at 489d221. `calm` has no target for it, so only reading the figures showed it. [It was
  fixed](../replaced/throttled.md), and is 0 again at a3ee375.
- **Mean processor use does not say how many networks fit.** Three used 12 of 32 cores, so we tried five. Four of them
  had their feeding held up, and three broke promise 6 together. We went back to three. Those runs, and others at
  earlier commits, were last kept at 523ac1b, in `benchmarks/interim.json`.
- **Two runs under a target do not show that it is met.** After [the cuts to a start's
  bytes](../first-minute.md#a-first-round-on-the-encoding-alone), `thrash` gave 0.769 and 0.776%. On three new seeds at
  a3ee375 it gave 0.842, 0.812 and 0.806%, and so still misses. The baseline did worse on those seeds too: 0.92 to
  0.94%, against 0.89 to 0.91% in the earlier runs. The gain in uplink did hold, at 119.2 to 119.8 B/s.
- **Compare processor time only in turn.** Between sets of runs, the root seemed to have gone from 11–12% of a core in `calm`
  to 15–17%. Run in turn, the baseline and a3ee375 both take 12 to 13%.
