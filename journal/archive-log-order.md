# The archive keeps the log's order, without keeping the readings twice

**Status.** It stands.

**Problem.** The archive had readings by sensor and nothing else. A depot that rebuilds from it needs every record, in log order
and under its mark, or it splices two forks together. Questions about the past need each reading's log time and fleet. And
`record` has to stay quick for one sensor of a depot that has 20,000.

**Options.** All three are built in `crates/series/examples/layouts.rs`, which gave these figures for a day of one depot, on one core of a
busy machine. Times are of decoding alone, in milliseconds, and are the least of three runs.

- **Log order:** the coder of a depot's own log.
- **Both:** that, beside the blocks by sensor. This was the plan.
- **Blocks and order:** the blocks, kept in log order within each sensor, and each batch's *outline*: its log time, boot, sensors and rare records.

| Depot | Readings | Layout | Bytes a reading | One sensor | With log times | All | With log times |
|---|---|---|---|---|---|---|---|
| 40 at 1 Hz, one batch a second | 3.5M | Log order | 0.101 | 183 | 183 | 183 | 183 |
| | | Both | 0.178 | 5 | 183 | 54 | 183 |
| | | **Blocks and order** | 0.095 | 5 | 12 | 54 | 61 |
| and times ±5 ms, noisy values | 3.5M | Log order | 1.40 | 612 | 612 | 612 | 612 |
| | | Both | 2.76 | 66 | 612 | 657 | 612 |
| | | **Blocks and order** | 1.37 | 66 | 73 | 657 | 664 |
| and each posted alone | 3.5M | Log order | 2.38 | 1,236 | 1,236 | 1,236 | 1,236 |
| | | Both | 3.73 | 54 | 1,236 | 539 | 1,236 |
| | | **Blocks and order** | 2.38 | 54 | 603 | 539 | 1,088 |
| 1,200 of mixed periods, 5% late | 1.3M | Log order | 3.31 | 415 | 415 | 415 | 415 |
| | | Both | 5.88 | 80 | 415 | 401 | 415 |
| | | **Blocks and order** | 3.76 | 80 | 193 | 401 | 514 |
| 20,000 of mixed periods | 21.9M | Log order | 3.09 | 9,464 | 9,464 | 9,464 | 9,464 |
| | | Both | 5.15 | 76 | 9,464 | 5,107 | 9,464 |
| | | **Blocks and order** | 2.62 | 76 | 833 | 5,107 | 5,864 |

**Choice.** Blocks and order. We had expected to pay for quick reads in bytes, and did not: it is within 15% of log order alone either way,
and half to two thirds of both. One sensor is as quick as before, where log order alone is 5 to 125 times slower. Blocks are
independent, so a scan can give one to each core, and needs the outlines only for log times. The blocks' coder did not change.

It loses where readings come late, by 14%. A late reading is in its block and again in the outlines, whose record has its neighbours.
Taking it from the block would make the outlines depend on every block, and one sensor's log times would then cost the whole depot.

## Forks and repeats

A section has the mark before it and the last mark of each boot. A merge joins two only where log time and mark both meet, and reading
goes back from a mark, so forks cannot mix.

We first meant a merge to cut out overlaps by their marks. But a mark is only the depot's word, and damage can make a depot use one twice.
A merge would then delete the only copy of something. Overlaps are at most a minute for each move, so they now stay, as sections of their own.
`record` drops repeats by time and value. A scan of whole depots will have to drop them by each section's `kept` ranges.

## Room that is not used yet

- **Totals** are parts of a section, and survive merges. Objects of their own would be 24 more a day for each depot, and kept for ever.
- **The fleet's history** needs no change of format: a section has each reading's depot, number in the log and version of the fleet, and
  readers pass over folders that they do not know. It belongs in one of those, once, and not in every section.

## Left open

`Doubts::lost_if_late` still takes a sensor's times to rise, in judging which readings a lost stretch could have held. Once readings come in
any order, a lost stretch can have held any earlier time.
