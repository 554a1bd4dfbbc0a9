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
