# Importing loggers' files

**Status.** It stands. How it treats columns that it does not know is now in [Import obeys or refuses](import-obeys-or-refuses.md).

An outside test as a new user had all 21 layouts of loggers' files refused, and its own script then raised 63 alerts and claimed a sensor's series.
We chose one reader that knows no vendor, refuses what it would have to guess, and checks the whole file before it hands out a reading.

## The options

Only the chosen column was built. The others lost on a file that shows why.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Layouts | Vote for the separator and column that most often have a time beside a number | A parser for each vendor: one vendor's program alone writes five separators and orders of dates |
| Splitting | Lines first, then `csv-core` on each. Lines are joined only if a quote closes at a cell's end within 8 lines | `csv` over the whole file: one logger's preamble opens a quote that never closes, which swallows the table |
| Decoding | One lossy call, and units found beside whatever is left of `°` | Detecting the encoding: only the degree sign needs it |
| Order of dates | The only order in which every date exists | The order that makes the steps even: `03/02` then `04/02` is a day or a month, and both are even |
| A stated zone against `--zone` | Refuse, unless `--overrule` | Letting either win in silence: a flag that is reused from another file, or a logger that was set wrongly, then moves every reading |
| The hour that comes twice | Exactly one step back, in rows that otherwise run one way. Else `--repeated-hour` | The first turn by default: a file that starts within the second is then an hour out |
| Daily minimum and maximum | Refused | As readings, 47 warm minutes become nine hours |
| Newest first | Sort in runs of 16 MiB in a temporary file, and merge | Reading backwards: exports come by entity, oldest or newest first. The merge also finds two values for one time |
| The page | The file is posted twice, and logged as one batch | Keeping it at the depot between preview and import, which needs an expiry and a budget. Or a second reader in JavaScript |

`--history` is off by default, since a logger that arrives with a shipment must page for its journey ([late excursions](../docs/excursions.md#imports)).

## What the trials found

- 13 look-alikes of real layouts gave their answers at the first try. With a zone, an order or a unit left out, each gave the same answer or named the option.
- About 400 variants of seven of them, as spreadsheets and people save files, had no misread. Four were refused needlessly. Headings that were repeated in other capitals now match.
  Still refused: a stated zone with more cells after it (two variants), and one tag in two Unicode forms.
- Vendors' files from three public projects (msupply-foundation/temperature-sensor, ibot-geoecology/myClim, abazemore/dataloggergraphs) found what our own had not. We compared counts and first rows, not every value.
  Serial numbers under the headings were taken for readings without a time, which refused the file. `--sensor` took a column of UV light as the only one left. A table of marks that has the readings' own two headings would have been read as more readings. All three are mended. AM and PM in Czech are still refused.
- Wrong guesses, caught on rereading: after lossy decoding, `Kök` ends in what looks like `°k`. `T1 (K)` may be a thermocouple's type. A column `unit` may name fridges from A to F. Each would have converted values, and each now has a test.

## Speed and faults

One run each, in a test build, on a machine with over three times as much work as cores.

| Run | Wall | The command's processor time | Its memory |
|---|---|---|---|
| 1,000 rows, dry | 0.02 s | 0.01 s | 16 MB |
| 10 million rows, to the preview | 13 s | 8.1 s | 42 MB |
| The same, sent | 206 s | 11.2 s | 48 MB |

Reading is 15 times as fast as the depot took them, so we left it alone. The root counted exactly 10 million. A hundred batches took 1.9 s each, which is about a hub's beat:
we think, but have not shown, that each reply waits for the last batch to be reported. Batches of 250,000 are the next thing to try.

At first the search for the order of dates read the whole of a file whose dates needed none. It now stops at the first row, and a later date that does need one is refused. That gain was not timed.

A depot was killed during an import of 600,000. The command failed after about 8 s, and a second run had 200,000 duplicates. The root's count was exact.
With 30 queries of 10 s windows, 50,000 readings amend 1.5 million rows. All were accepted, but under a budget of 417 bytes a second the depot was still stale a minute later, when we stopped.
