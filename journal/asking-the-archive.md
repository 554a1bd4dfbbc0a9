# Asking the archive costs little more than decoding it

**Status.** It stands. [Bugs since](bugs/by-decision.md#asking-the-archive).

**Problem.** `ask`, `rules test` and `export parquet` must see each reading once, in its sensor's order and with the labels that it was logged under. A
hub's month is 3.9 billion readings, some late and some stored twice. The aims were twice the cost of decoding, and one depot's month in a second.

**Choice.** Go depot by depot. The indexes say how early each block begins, so a sensor's readings are given out once no later block could have an earlier
one. Replaying the log through a depot's evaluator was not built: it would decode the order of logging too, and use one core for a depot. The SQL,
predicates, folds and tracking of runs are the depots' own.

## Where it stands

`benchmarks/questions FOLDER 1 30` on 32 idle cores. These are medians of three runs, in seconds, with the processor's in brackets. The ranges are under 10% for all that take over a second.

| | A hub's day, 130 million | In DuckDB, on the export | Its month |
|---|---|---|---|
| Only decoding | 1.61 (9.6) | | 10.5 (154) |
| Each sensor's daily minimum, maximum and mean | 1.87 (12.3) | 0.45 (9.3) | Not timed |
| Each sensor's `mkt` | 1.93 (13.9) | 0.26 (3.4) | Not timed |
| That daily log for one depot | 0.20 (0.7) | 0.16 (0.7) | Not timed |
| `export parquet` | 2.11 (14.6) | | 24.9 (298) |
| `rules test` | 10.6 (103) | | 17.6 (250) |

The runs were cut off before the month's questions. Memory was under 600 MB, and 1.3 GB for the month's export.

**Misses.** DuckDB is four to seven times quicker over a whole hub, once the export has been paid for. Decoding keeps only 6 cores busy for a day and 15 for a month,
and we have not found why. The largest depot's month took 1.2 s before tuning, on a busy machine, so one second has not been shown. The day's trial of a rule costs
40% of the month's processor time. Runs are listed whole, and `value > 8` also fits counts of pallets, so it probably follows those back for weeks.

## Tuning

Seconds of processor for one depot's 31 days, 155 million readings. These are single runs on a busy machine, which differ by about 10%. Untuned is faf9ce53.

| | Untuned | Keeping freed pages | And the rest | Over decoding |
|---|---|---|---|---|
| Only decoding | 6.7 | 4.5 | 3.6 | |
| The daily log | 9.7 | 7.5 | 4.2 | 1.2 |
| A time-weighted mean | 12.8 | 11.6 | 5.9 | 1.6 |
| `mkt` | 21.8 | 19.7 | 5.3 | 1.5 |
| A maximum by night, with `local_hour` | 21.4 | 19.4 | 5.9 | 1.6 |
| `export parquet` | 59.6 | 60.3 | 7.7 | 2.1 |

The rest is three changes. The first gains the same 0.9 s in every row.

- **The decoder fills its points in place,** and its inner step is inlined.
- **Readings that a query cannot tell apart are counted together,** and it is worked out once for them. That depends on probes having few levels.
- **Text columns are written from their runs.** We had guessed that the library's dictionary would make a repeated text nearly free. It clones, hashes and compares every one.
