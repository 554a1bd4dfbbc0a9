# New seeds, before 0.5

`tiertrack-sim --first S --seeds N`, in four runs with fixes between them. Any change of timing draws the seeds anew, so these numbers name worlds only for those builds.

| Seeds | Build | Late | Fail otherwise |
|---|---|---|---|
| 3000000 to 3002999 | 8d167962 | 29 | 17 |
| 3003000 to 3005999 | With most fixes of the kept plans | 21 | 14 |
| 3006000 to 3008999 | With notes that remember their rule | 19 | 17 |
| 3009000 to 3010999 | 37eb56f0, and the fix for seed 3007595 | 14 | 9 |

None counted a reading twice. The goal was 50,000 seeds that lose and misstate nothing, and **it was not met.**

- Ten of the second run's came from [an unfinished fix](../bugs/a-depots-note-stays-on-an-old-id.md) and its judge.
- Three of the third's showed only since [an excuse was removed](../bugs/a-loss-behind-the-cursor-is-not-listed.md).
- In four, a clone's reading never counted. The one that was traced had roots that gathered for ever, as in seed 774. The last run had none.
- In five, a row was out of bound. The three that were shrunk each said, just after a restore, that it covered none of a depot.

[The known issue](../../docs/known-issues/README.md) lists what still fails. These were not shrunk to a plan: 3000325, 3008301, 3008659, 3008748, 3009178, 3010102, 3010948 and 3010981.

The 44 readings that [a long harsh run](long-harsh-runs-of-0.4.md) missed in the archive are still not traced. They are about one batch, as in [an image's last](../bugs/an-images-last-batch-goes-into-a-hole.md), but that is a guess.

## The last sweep

Seeds 5000000 to 5016999 ran at 030f773b, built by `build-for-sweeps`. That is 17,000 of the 50,000 that were wanted: the rest gave way to the long harsh run. **216 failed, 70 of them for something other than lateness.**
None counted a reading twice. Some failed in more than one way.

| What went wrong | Seeds |
|---|---|
| Late: stale, not current, or slow to be copied or archived | 148 of them |
| An excursion is listed that did not happen | 5002051, 5002733, 5003278, 5004078, 5006343, 5007029, 5008298, 5010697, 5014264, 5014313 |
| An excursion is explained wrongly | 5000317, 5001007, 5006029, 5008012, 5010532, 5011360 |
| A row is out of bound | 5000279, 5001103, 5004055, 5004429, 5005419, 5014068 |
| A depot's note is not at the roots once | 5000551, 5006125, 5013562, 5014096 |
| An excursion ends wrongly | 5001144, 5004354, 5004837 |
| A minute is over the limit | 5005540, 5010790, 5013221 |
| A retired depot is still waited for | 5005827, 5008127, 5015700 |
| A true run is not listed | 5005273, 5014104, 5015238 |
| An excursion is missing | 5006026, 5007001, 5013221 |
| An excursion is explained for too long | 5012677, 5013922, 5015845 |
| A depot with a path takes no readings | 5000210, 5009197 |
| A reading is pending for good | 5000551, 5006695 |
| An interval misses the truth | 5001103, 5009307 |
| A hub's copy lacks a record | 5001119, 5003892 |
| The archive has a reading under the wrong log time or fleet | 5002988, 5010014 |
| Null and a number disagree | 5002789, 5008458 |
| A depot and the roots differ on what is open | 5005132, 5011957 |
| The archive lacks a reading | 5005573, 5013415 |
| An acknowledged reading was never counted | 5007886, 5012588 |
| A reading that counts is still pending | 5000186 |
| Log time is not true | 5001129 |
| A loss is wider than its damage | 5003916 |
| Values depend on a note | 5003793 |
| A depot with no copy is said to have one | 5006919 |
| A depot's list is not the roots' | 5006584 |
| A reading on a clone was never counted | 5010433 |
| A reading on a hub's disk was never counted | 5012100 |
| An excursion's extremes are wrong | 5012724 |
| A destroyed reading is not listed as lost | 5014522 |
| An ended window has not settled | 5016048 |

- The 56 of the first 13,000 that failed for something other than lateness also fail at b766deea, so the fixes since then did not cause them.
- The two with an acknowledged reading that never counted had [one cause, which was then fixed](../bugs/a-retired-depot-was-let-go-while-it-asked-for-a-place.md).
- Eleven more were shrunk, and are kept as open plans. The others were not looked into.

## Judges that were wrong

Others are in the entries of their bugs.

| Seeds | It demanded | Now |
|---|---|---|
| 3002639, 3004831 | Runs among late readings up to where a depot heard of a rule's end | None is owed that is all logged over 2 s after the true end |
| 3003720 | That a rule end by a clock which was 26 hours fast at a start, and never used | Such a clock counts only once a reading is logged by it |
| 3000517 | A page that is dated after a maintenance, by roots whose clocks were an hour slow | A page of an ended excursion comes after its end |
| 3001894 | That a loss take in no log time at which an image had once logged | With no damage, it may if an earlier rebase had moved those readings |
