# Simulated seeds that fail, and have not been traced

**How they showed.** `tiertrack-lab sim --first 99300000 --seeds 20000`, at bdb117f, had 19 violations. None counted a reading twice, or had a row out of bound.

| Violation | Seeds | At 4855a74 |
|---|---|---|
| A reading was left out | 99310264 | The same. [Since fixed](../replaced/damage-after-a-settlement.md) |
| An excursion ends wrongly | 99317500 | Passes. [Since fixed](../replaced/late-offer-moved-a-rules-end.md) |
| A reset without a lost disk | 99302125 | Passes, under an excuse that has since been narrowed. [Traced, and open](../replaced/new-query-needs-a-destroyed-reading.md) |
| A copy was welcomed, or caused a reset | 99304567, 99306514, 99311006, 99306132, 99313416 | The same. [Since fixed](../replaced/copy-let-in-after-a-reset.md) |
| A source's fleet is wrong | 99306768 | The same. [Since fixed](../replaced/fleet-lagged-after-a-restore.md) |
| A depot with a path is stale | 99302658, 99305517, 99306858, 99307325, 99308609, 99311538, 99312356, 99314399, 99316563, 99318811 | Only 99306858 was tried, and fails. [Since traced, and some fixed](stale-in-new-seeds.md) |

## Later seeds

Of 28,000 seeds from 101000000, 21 failed. They were run 2,000 at a time, on builds from 5043ceb to 7e1eb0f. None counted a reading twice, left one out, or had a row out of bound.
All 21 fail in the same way at 60dfddf, and all but 101005422 did at 6935af4. **No fix was tried.**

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

Five were shrunk and read. These causes are likely, but no change has confirmed them:

- **101014755.** A sensor is retired. Its depot goes back to an earlier backup, logs that sensor while it is cut off, and is displaced by a copy. The readings count, but their excursion is never sent, perhaps since a report leaves out retired sensors'.
- **101005221.** A depot is wiped, damaged, put back from a backup and sent readings again. A destroyed reading that never counted set the sensor's floor about 12 s too high.
- **101008204** looks like the simulator's mistake. A root's clock drifted 1.5 s in a long outage, and the check, which ignores drift, fails by 0.8 s.
- **101006714** is [a copy that starts soon after a reset](../replaced/copy-let-in-after-a-reset.md).
- **101023134.** Damage resets a depot, and a new query resets it again. It is like [a known case](../replaced/new-query-needs-a-destroyed-reading.md), but the reading seems not to have been destroyed.

Of 8,000 seeds from 77100000, one fails at 60dfddf. In **77100068** a depot boots an hour fast, a rule is put, and that rule's terms at the depot then move wrongly. It passes at 6935af4, so the changes to offers of log times may have caused it.

Of 16,000 seeds from 102000000, twelve fail at 60dfddf, and none is traced. Six have a stale depot: 102003478, 102005253, 102006625, 102008336, 102011561 and 102013718. Two welcome a copy: 102007777 and 102012522.
Two have a reset without a lost disk: 102013261 and 102015026. In 102011758 a fault had no effect. In **102007809** the archive lacks a reading, after two damages, a backup that is put back and a restore of the roots.
At 6935af4 that seed was excused as `DamageOutlastsBackup`, which has since been narrowed.
