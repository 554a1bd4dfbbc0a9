# Simulated seeds that fail, and have not been traced

**How they showed.** `tiertrack-lab sim --first 99300000 --seeds 20000`, at bdb117f, had 19 violations. None counted a reading twice, or had a row out of bound.

| Violation | Seeds | At 4855a74 |
|---|---|---|
| A reading was left out | 99310264 | The same. [Since fixed](damage-after-a-settlement.md) |
| An excursion ends wrongly | 99317500 | Passes. [Since fixed](late-offer-moved-a-rules-end.md) |
| A reset without a lost disk | 99302125 | Passes, under an excuse that has since been narrowed. [Traced, and open](new-query-needs-a-destroyed-reading.md) |
| A copy was welcomed, or caused a reset | 99304567, 99306514, 99311006, 99306132, 99313416 | The same. [Since fixed](copy-let-in-after-a-reset.md) |
| A source's fleet is wrong | 99306768 | The same. [Since fixed](fleet-lagged-after-a-restore.md) |
| A depot with a path is stale | 99302658, 99305517, 99306858, 99307325, 99308609, 99311538, 99312356, 99314399, 99316563, 99318811 | Only 99306858 was tried, and fails. [Since traced, and some fixed](stale-in-new-seeds.md) |

## Later seeds

Of 28,000 seeds from 101000000, 21 failed. They were run 2,000 at a time, on builds from 5043ceb to 7e1eb0f. None counted a reading twice, left one out, or had a row out of bound.
All 21 fail in the same way at 60dfddf, and all but 101005422 did at 6935af4. **None has been traced, and no fix was tried.**

| Violation | Seeds |
|---|---|
| An excursion is missing | 101014755 |
| A rule ends wrongly | 101008204 |
| A good reading was rejected, as older than its sensor's floor after a reset | 101005221 |
| A copy was welcomed | 101006714, 101014819, 101016197 |
| A reset without a lost disk | 101023134 |
| A minute is over the limit, by 53 bytes, and a depot is stale | 101014615 |
| A row is not current | 101023459 |
| A depot with a path is stale | 101002589, 101005023, 101005422, 101005456, 101009124, 101013945, 101017000, 101017976, 101022946, 101024047, 101024522, 101027047 |

One seed of each kind is a test in `sim/mod.rs`, whose name begins with `known_issue_a_seed`.
