# Rankings, percentiles and sliding rows are made from ordinary cells

**Status.** It stands. [Bugs since](bugs/by-decision.md#richer-queries).

**Problem.** We tried the system as a new user would. It refused the ten warmest freezers, the 95th percentile of vaccine
temperatures, the time out of range in the last 24 hours, the share of units out of range, and each unit against its own
limit. Each had to keep every promise through moves, outages and late readings, and add at most 0.05 points of share.

**Choice.** None has a protocol of its own. Hubs still merge counts, sums and maxima, and the root reads several cells to make
one row.

| Question | Cells | The root |
|---|---|---|
| Top groups, or top sensors | One for each group. A sensor's is a maximum over its one reading. | Sorts them |
| Percentile | An exact count for each bucket, twice the bound wide | Finds the bucket that holds the rank |
| Sliding row | Ordinary windows | Merges the last so many |
| Share, elapsed time | A mean or sum, to which the depot's predicate says what each reading contributes | Nothing new |
| A limit in a label | None: the label is a constant once the sensor is known | Nothing new |

**What decided it.** The plainest construction was already under the target, so nothing cleverer could pay for its recovery
rules. These are 800 s of the hard workload at Coldway's size in virtual time, from `benchmarks/richer-queries/run`:

| Added query | Share | Added | Worst minute, with start-up | Uplink, bytes/s |
|---|---|---|---|---|
| None | 0.581% |  | 1.075% | 97.9 |
| The 10 warmest of all thermometers, within 0.5 °C | 0.611% | 0.030 points | 1.146% | 98.1 |
| The national 95th percentile, within 0.5 °C | 0.603% | 0.022 points | 1.102% | 98.5 |
| Seconds out of range by region, over 24 hours by 15 minutes | 0.582% | 0.001 points | 1.077% | 98.0 |

## The options that lost

None of these was built, so the reasons are arguments and not measurements.

- **Top-k by offsets and polling**, after Babcock and Olston. A violation makes the coordinator poll every site, which no depot
  that is away can answer, and offsets would have to follow depots between hubs.
- **Naming sensors only at the depots that lead.** It would send less than tracking 42,000 sensors, but each new leader costs a
  round trip, during which the ranking is held.
- **Sketches for percentiles.** GK, KLL and t-digest cannot be subtracted, which a move needs, and they bound the rank and not
  the temperature. DDSketch's relative error means nothing in °C.
- **Approximate bucket counts.** One sensor too few can move a percentile from the chillers to the freezers.
- **Sharing a sliding row's bound among its open windows.** Any number can be open at once, since a depot that is away keeps its
  old one open. Exact windows cost almost nothing by region, so a sliding count or sum ignores its bound.

## Holding many cells at once

A row must have one coverage. So if one cell of a ranking is too wide, all are held, and they are freed together. If a lost disk
makes a sliding query's first window unknowable, every window that has anything in it is held at that moment's coverage, and the
row stays there until they have slid out. We considered holding only the lost windows, but the later ones would then cover more
than the row says.

## Wrong guesses

- We expected 42,000 separate maxima to be well over the target. A sensor leaves a 1 °C interval only every couple of minutes.
- We thought that the limit of 5,000 groups was enough for percentiles too. One with 500 buckets for each of 3,000 sensors kept a
  root from answering for over 40 s, in a search for twin measures that was quadratic. With that fixed, depots still went stale
  while it was handed out. A percentile by sensor over `latest` now needs no buckets, and any other may have 10,000 at a depot.
- A hub does not ask a depot for a row's units if its count is exactly zero. For a percentile that count was the first bucket, so
  the drill-down was always empty. No test had asked for one.
- The SQL parser reads `avg(NOT value ...)` as an argument named `NOT`. The property test against SQLite found it.

## What is left

A root merges a sliding row's windows again for every snapshot. That is 3,840 cells for a day by region at Coldway, but 1.5 million
for a thousand windows by depot.
