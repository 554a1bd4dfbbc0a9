# Simulated seeds that fail, and have not been traced

**How they showed.** `tiertrack-lab sim --first 99300000 --seeds 20000`, at bdb117f, had 19 violations. None counted a reading twice, or had a row out of bound.

| Violation | Seeds | At 4855a74 |
|---|---|---|
| A reading was left out | 99310264 | The same. It has damage, old copies and a restore |
| An excursion ends wrongly | 99317500 | Passes. A depot boots an hour fast amid changes of rules, and a run that had ended is listed as cut an hour later. [A fix](rule-change-at-fast-clock.md) may have caused it |
| A reset without a lost disk | 99302125, 99306132, 99313416 | The first passes, under an excuse that has since been narrowed. The others fail |
| A copy was welcomed | 99304567, 99306514, 99311006 | The same |
| A source's fleet is wrong | 99306768 | The same |
| A depot with a path is stale | 99302658, 99305517, 99306858, 99307325, 99308609, 99311538, 99312356, 99314399, 99316563, 99318811 | Only 99306858 was tried, and fails |

**Still open, and not yet tried.** Any of them may be the simulator's mistake.

**Tests.** One seed of each kind is a test in `sim/mod.rs`, whose name begins with `known_issue_a_seed`.
