# Where the documents disagreed

**Status.** It stands. [Bugs since](bugs/by-decision.md#where-the-documents-disagreed).

**Problem.** An audit of 0.4.0 found thirty places in which two documents promised different things. A tester cannot call anything a bug while the weaker text stands.

**Options.** Taking the weaker text each time needs no code, and would have excused lost readings, ids and notes. Taking the stronger each time promises some things that no system can do.

**Chosen.** The stronger promise stands, and what breaks it is a [known issue](../docs/known-issues/README.md). Where it is impossible, the limit is stated beside the promise.
The last table has the cases that fit neither, and why.

## The stronger stands

| Audit's number | Promise | Now |
|---|---|---|
| 1 | What a retired depot logged counts | It hands over |
| 2 | A keyed request counts once | Keys are in the log. `accept`, a shared broker and a key at another depot are known issues, where they are not fixed |
| 3 | Coverage never moves back | Restored roots wait, unless an operator says otherwise |
| 4, 6, 10, 11 | Labels, listings, ids and notes are final | Each case is fixed or is a known issue, but for a second listing across two stays, which is below |
| 7, 9, 28, 29 | Progress, `copied_to` and the traffic limit | Each breach that has been seen is a known issue |
| 16 | A wrong clock shuts out no reading | Readings that a fast clock dated wait as pending. What is left is listed |
| 17 | All promises hold through the listed faults | The guides said "the first seven". They now say all |
| 20 | What 0.1.0 stored opens whole | Its zeros are a known issue. Its history of alarms is still not carried over |
| 24, 25, 26, 27 | Rewording changes nothing; what tokens and keys read; stated times are promises | The help and `PROMISES.md` were behind the product, and are corrected |

## Impossible, and said so

| Number | Why |
|---|---|
| 1, 8 | Nothing brings back what every disk has lost, and [a whole machine's image](../docs/known-issues/limits.md) looks like a machine that was off |
| 2 | A repeat with no time and no key is the same bytes as two equal readings |
| 14 | Two depots hear of a move at different times, and each row states both coverages |
| 18 | On a slow link, [no system](clocks.md#what-cannot-be-had) is stale by 10 s and never before 6 s |
| 22 | A lone root with an empty disk cannot tell a first start from a loss, so it asks |
| 23 | An earlier release cannot read a later one's log |

## Kept as they were

| Number | Why |
|---|---|
| 5 | `stale_after` and `period` are the operator's own choice |
| 6 | Runs go by stay, so late readings after a break can list the same hours again. That errs towards a page |
| 12 | The archive deletes nothing, so it keeps what roots counted before an operator let coverage go back |
| 13 | `record` and `report` include a reading at exactly `--to`, and `ask` leaves out a midnight. Scripts rely on both, so only the examples changed |
| 15 | SQLite would make `7 / 2` three. Changing to that would alter stored queries' answers |
| 19 | An excursion is kept while it is among the newest million, which is one reading of the older text |
| 21 | Grouping by `depot` alone has no limit. The limit is on `depot` with a sensor's label |
| 30 | That text was a plan, and is no part of the guides |
