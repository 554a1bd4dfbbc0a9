# A judge that knows only the set of distinct readings

**Status.** It stands.

**Problem.** The simulator's truth followed the product. It modelled floors, doubts and resets, asked each depot what it counted, and excused what that lost. So it passed runs in which most back-filled readings
never counted. The redesign of recovery needed a judge that was written from the contract, and that could not be bent to fit.

**Choice.** The [truth](../crates/sim/src/truth.rs) is the set of distinct readings, and every row and excursion is checked against it after every command. It was written apart from rebases, late readings and moves, and landed before them.

## The options

| Option | For | Against |
|---|---|---|
| Recompute from the set at rest | Simple enough to read whole. One pass a world | It misses an answer that is wrong only for a while, and every world that never heals |
| Recompute from the set at every command | No running totals to get wrong | A seed has 1,450 commands and 4,200 readings, so that is about 3 million readings evaluated for each query |
| **Running totals that take terms back** | Checks every snapshot, and held rows at their own coverage | The same idea as the product's, so both could be wrong alike |
| SQLite, with `LAG` | The contract's own words | It doubles the simulator's build. The evaluator's property tests and the lab's checker already use it |

The first was built first, as a second judge beside the old one, and is in 47ba1158. The third replaced both. It keeps each stay sorted by the readings' own times, and finds a late reading's neighbours there. The neighbours that the depot logged must be the same.
Twenty seeds with no disorder and no lost disks took 20.7 s of processor time with the two old judges, and 19.2 s with the new. A whole seed takes about 1.2 s in a test build. A fifth of that is the wire's coder, and no function of the judge has over 2%.

## Whose word is taken

| Question | Answered by |
|---|---|
| Which records are there? | Each disk is read after every step. A mark must mean one record for good, so a fetched record is checked against the one that was first written |
| Which are covered? | Those that trace back from the root's mark. Each cursor's log must go on from the last one's, and some process must have reported it |
| May this reading count? | It was sent with that value, it counts nowhere else in the network, and it is dated by its stay's `moved_at` |
| Must it count? | Its receipt's `log` and `through` are covered. Or the network is at rest, and a disk that the plan spared was seen to write it: the depot's, an image that was put back, a clone's or a hub's |
| May there be a hole? | Some covered record has no holder that the plan has left alone and in reach for 30 s |
| Does a rebuild give the same values? | In one seed in seven a depot is wiped at rest. Every row is checked on the way back, and no new reading may turn up |

Readings that came in order must give exactly the true runs. A stay with a late reading is held to the contract's looser terms, and to one more: each excursion must have been a true run after some record of the log. Without that, listing everything would pass.

**Devices own their readings.** While each depot made up its own, a reading counted twice in one seed of 800, though a short script showed it every time. Now a moved logger is heard at both depots, and a gateway sends to a clone too.

## What the first judge said of the product before rebases

Of seeds 0 to 299:

| Term | Seeds that breach it | Why, in those that we read |
|---|---|---|
| A good reading is taken | 153 | It is older than its sensor's newest |
| Runs | 56 | A lost disk cuts a run, or hides its start |
| Windows | 17 | Not read. `previous` starts afresh after a reset or a relabel |
| `latest` | 2 to 4 | A run for `for` starts afresh |
| A surviving reading counts | 2 | Not read |

## What the running judge found in the redesign

Seeds are drawn anew by any change of timing, so these numbers are only a record.

| Seed | What went wrong |
|---|---|
| 26 | A clone never said that it had readings waiting, so they never counted |
| 11 | Damage, a rebase, and then damage earlier in the log: the first loss was left on a branch, and was never listed |
| 441 | A report reached only a hub that the depot then left. The disk was lost, and those readings never counted |
| 1200 | A clone released a move, the roots were restored, and the original then counted a reading that the new depot had counted too. **This is still open** |
| 861 | A depot that was brought back passed for a second move, which changed `moved_at` |
| 294 | Readings that had been passed on stayed pending at the old depot, if its log was trimmed |
| 519 | An image's last covered batch was left out of the line before a hole, and never archived |
| 345 | A rebuilt depot's old readings were archived under its newest fleet |
| 149 | Several batches at one log time: readings in order confirmed a run that an earlier late one had broken |
| 472, 180 | A new rule looked back over late readings, and listed one run twice, or widened its extremes and not its start |
| 110, 712 | After a rebase a rule ended before readings that had been logged under it |
| 62 | A rebase onto a log that was ahead made sensors that had been quiet for 16 s look lively |
| 500177 | A sensor was retired, brought back and lent while its depot was cut off. Its readings kept a number that they could not count under, and the depot rebased for ever |
| 375 | A depot never got past its break |
| 1013 | A clone took its turn at a hub that lacked the log, and the depot was stale |

In about 4,000 runs of seeds, no row's value was ever outside its interval. The bugs were in what is kept beside the readings, in rules' look-backs and in time taken.

Of four older planted bugs that we tried again from seed 2,000, three were caught within 21 seeds: `fresh-by-log-time-alone`, `trim-unarchived` and `mark-ignores-boot`. The hunt for
`no-lease-after-restart` stopped after 60, at a seed that fails without it too.

## Where the judge was wrong

- **A lost range had to be covered by damaged gaps.** Neighbouring gaps merge, and a file that is damaged to its end has no known end. It now must hold no reading that the plan spared.
- **A disk that had been counted from could explain no later reset.** Restored roots catch up in steps, so the reset can be shown after the first. `reset_at` must now be a time that two disks reported past.
- **Every pending reading had to count.** One that really was over a minute ahead is rightly rejected, once the depot is sure of its clock.
- **Only a first batch could be a backlog.** A gateway that back-fills spreads it over many, and a rebase logs it again.
- **A reading was dated by the first record with its log time.** Two disks whose clocks leap can share a log time.

## What it does not check

- A stay with one late reading is judged loosely from then on, even far from that reading. For a sensor with a period, any run then justifies an excursion.
- An image that is never put back, and a clone that is replaced by another, are taken for destroyed.
- A conflict is accepted once the other value counts. That it is also listed is not checked.
- A restore is skipped if it would lose the joining of a hub or a depot. Roots that are founded anew have [a checker of their own](../crates/sim/src/rewinds.rs).
