# One history for every reader

**Status.** It stands. [Bugs since](bugs/by-decision.md#one-history-for-every-reader).

## The problem

Five commands read the archive. In 0.4.0 they had three ideas of where a sensor had been and under which labels, and nine bugs came of the differences. Seven needed no fault.
Each command had been tested alone, and seldom with a move or a relabel.

| Reader | Labels and eras | End of a stay |
|---|---|---|
| `record` | None | The depot's release, though it then named every depot for all time |
| `report` | Its own walk of the descriptions, with no depot and no absence | The release |
| `ask`, `rules test`, `export parquet` | Only as they appear on readings | The move |

## The options

| Option | For | Against |
|---|---|---|
| Mend each reader | Small | The next difference is as likely |
| Read everything through the scan | One path | `record` and a hub's history of one sensor would decode the whole fleet's history, and archives from before 0.4 have none |
| Share the facts, and keep two ways to fetch | Each fact is worked out once | A test must hold the two together |

The last was chosen. Nothing was timed.

## What is shared

There are three facts, and the bugs came of taking one for another.

1. **What the fleet said,** by the roots' time: `Life::eras` in `archive/src/life.rs`. It cuts runs, and says whose silence a gap is.
2. **What a reading was logged under:** `Life::subject_of`. It differs from the first when a logger uploads after a change, or a depot hears of one late. Figures go by it.
3. **Which log may hold a sensor's readings,** by log time: `Ends` in `stays.rs`. It lasts until the depot's release. What the archive lacks of it is a `Shortfall`.

Where the first two differ for longer than a sensor may wait, a report on the fleet's labels has a gap.

## The test

`every_reader_agrees_with_sqlite_and_names_the_same_gaps_with_duckdb` makes four days of three sensors, with 16 moves and relabels, late uploads, merges, a loss and a depot that goes off.
It runs each real command, and compares its rows and its remarks with SQL over what was put in. `SEEDS` and `FIRST_SEED` set which are drawn. Release 0.4.0 fails the first.
