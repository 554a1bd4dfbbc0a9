# Evaluating readings that come late

**Problem.** A logger that sends its live value and then its memory has the memory rejected, and with it the very excursion that it stored.

**State.** The evaluator's part is built and tested, in [`evaluator/late`](../crates/query/src/evaluator/late/mod.rs). Nothing calls it: intake still rejects such readings.

## Choices

**The record names both neighbours.** Intake has to search for a late reading anyway, to tell a duplicate. With A and C in the record for B, windows need no search: add B after A, and move C from after A to after B.
[The earlier design](back-fill.md) gave B a NULL `previous`, which needs no take-back and misses door openings.

**A total is sent if anything in it changed.** The old test was `readings > 0`. One term added and one taken back leave a mean with a new sum and no readings, and that entry vanished.

**An extreme reports the furthest term that it could not take back,** and not a flag. The root can then tell whether the row is affected: it is still proved if its extreme is beyond that term. A flag would
have spoilt every window that any late reading touched.

**Excursions are found twice, and merged.** The finder of readings in order is left as it is. For a sensor that has had a late reading, a second one keeps the start of the true run, and reads outward from whatever changes.

- *Only when a late reading arrives, and when an unconfirmed run ends* was the first plan. A run made of late and live readings could then be long enough and still unlisted. The rule for where to stop
  reading rests on such runs being listed, so one run could get two ids. The second finder therefore also reports the reading that makes a run long enough.
- *Replacing the first finder* for such sensors would be exact, but would repeat its checkpoints of extremes and its periods.

The price: a late reading that fails does not stop the first finder from confirming the run that it splits. The property test found that, as an excursion that was open though its newest reading failed. It is the same
excursion that would have been listed had the reading come a moment later, and it ends with the next that fails.

## Tests

Random histories are dealt out among their batches anew, wholly or in part, and cut into random steps, at some of which the evaluator starts again from the log. Every row equals SQLite's over `LAG` by time,
unless it is superseded, and then the truth is no further out. After each step every true run lies within exactly one uncut excursion. History that comes in one batch gives exactly the true runs.

## What is left

1. The log must implement `ByOwnTime`, with an index. Each call is for one neighbour, so it needs a cache of the stretch around it.
2. `Log::replay` should give late records in line. `LateEvaluator` now reads each step three times, and has no `under`, `backfill` or limit on late readings in a step. It should then become part of `Evaluator`, and `LookBack` must search by own time too.
3. Reports must carry `superseded` and `LateEvent`. `is_sane` must admit a mean's negative count. The root must merge as `merge` in [the tests](../crates/query/tests/query/late.rs) does, and a plain confirmation likewise.
4. Trimming goes by the readings in order, and must keep late ones that an open window or a `for` needs.
5. **Relabels.** A take-back already goes under its own sensor's number. But a relabelled sensor's first reading has no `previous`, and every run is cut. The layout must say which number carries on from which, and for each rule whether
   it reads the label that changed. If it does not, the new number's readings feed the old number's track, so that the excursion keeps its id, and the root must not cut it at the retirement.
