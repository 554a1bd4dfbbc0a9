# 11,000 new seeds, before 0.5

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

[The known issue](../../docs/known-issues/wrong/some-seeds-misstate-for-causes-that-have-not-been-traced.md) lists what still fails. These were not shrunk to a plan: 3000325, 3008301, 3008659, 3008748, 3009178, 3010102, 3010948 and 3010981.

The 44 readings that [a long harsh run](long-harsh-runs-of-0.4.md) missed in the archive are still not traced. They are about one batch, as in [an image's last](../bugs/an-images-last-batch-goes-into-a-hole.md), but that is a guess.

## Judges that were wrong

Others are in the entries of their bugs.

| Seeds | It demanded | Now |
|---|---|---|
| 3002639, 3004831 | Runs among late readings up to where a depot heard of a rule's end | None is owed that is all logged over 2 s after the true end |
| 3003720 | That a rule end by a clock which was 26 hours fast at a start, and never used | Such a clock counts only once a reading is logged by it |
| 3000517 | A page that is dated after a maintenance, by roots whose clocks were an hour slow | A page of an ended excursion comes after its end |
| 3001894 | That a loss take in no log time at which an image had once logged | With no damage, it may if an earlier rebase had moved those readings |
