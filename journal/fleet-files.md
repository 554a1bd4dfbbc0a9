# Fleet files as spreadsheets save them

**Status.** It stands. [Bugs since](bugs/by-decision.md#fleet-files).

**Problem.** The reader took one form of CSV, and took every field as written. Of 67 other ways to save one `sensors.csv`, 26 gave the same
fleet, and of 50 ways to save a `depots.csv`, 14. Most of the rest got "the header is wrong". The worst were silent: `temperature ` took a
refrigerator out of its rule, `period ` became a label, and `North` beside `north` made a hub that nobody runs.

## What is read, and what is only named

The test for each form was whether the file itself says what is meant.

| Form | Choice | Why |
|---|---|---|
| Separator, order of columns, capitals in the header, titles above it | Read | The header must have two known names, so the separator is the one that finds them. Counting separators would be a guess |
| Padding | Dropped, in quotes too | Keeping it in quotes looked like a neat way out, but a spreadsheet that is told to quote all text quotes the stray space as well |
| UTF-16 | Read | It has a byte order mark. That is one call to `encoding_rs` |
| Windows-1252 and its like | Refused, with the line | Nothing says which code page it is |
| `-40,5` in `valid_min` | Read. `1,200` is refused | Only three digits after the comma are ambiguous |
| `Temperature` beside a rule's `'temperature'` | A warning, with the line and the rule | The truth of a query is SQLite's, which compares bytes. Folding would merge grades `a` and `A`, and refusing would forbid them |
| `North` beside `north` as a hub | Refused | A hub is made by naming it, and its name is also a folder's |
| A row that is too short | Refused, as before | The missing field may be any of them |

A label is compared with the constants of rules and queries, and not only with its neighbours: a file in which *every* `kind` is `Temperature`
has no odd one out.

## A running fleet that has padding

Release 0.3.0 stored `fridge ` as a name, and its gateway may send just that. To trim the file at the next `fleet apply` would retire the sensor.

- *Trim in the client, and show the difference.* An operator who adds one row with `--yes` would retire and relabel others.
- *Trim when migrating.* It changes names that depots' logs, certificates and the archive have.
- **The client sends fields as written, and the roots trim all that they do not already have in that place.** Chosen. An unchanged file changes nothing,
  a mended one is a relabel, and a new row that was copied from a padded one is trimmed. The cost is that the client cannot judge the fleet by itself, so it
  asks the roots first, and reads the files for lines only when they refuse.

## `rules.toml` and `queries.toml` under `fleet apply`

It said "nothing to change" of a new rule. Applying both files always was rejected: they are also edited on the page and through the API, a folder does not say
whether it is older than those edits, and a replaced query loses its windows. A script that applies a folder every night would undo them. So the difference is always
printed, and `--rules` and `--queries` apply it.

## Results

Each file was saved again in 23 to 71 other ways, and given to `tiertrack check`. None is now misread in silence: each gives the same fleet, a warning or a
refusal with its line, or differs on purpose. The same fleet came of 39 of 71 for `sensors.csv`, 26 of 50 for `depots.csv` and 40 of 45 for `hubs.csv`.
That run also showed what the first version had missed: decimal commas, and a no-break space in SQL, whose message did not name it.

`tiertrack check`, three runs each on a busy machine, with five queries and a rule:

| Sensors | 0.3.0 | Now |
|---|---|---|
| 60,000 | 0.51 to 0.89 s, 66 MB | 0.24 to 0.37 s, 49 MB |
| 3,000,000 | 36 to 39 s, 2.7 GB | 7.9 to 9.8 s, 1.6 GB |

The gain is not in parsing. The old `check` read the folder twice and built the catalog five times, and now it does each once. What is left is a `String` for
each field, which only a fleet in columns would remove.

## In 0.6: cells that a spreadsheet has changed

Merged cells left two of three fridges in no rule, and `check` said "ok". A serial number that lost its zeros retired its sensor at the next `fleet apply`. Nothing is put right, since `7` may be meant. They are warnings, from three kinds of evidence:

| Evidence | Finds |
|---|---|
| The text that it was: a retired name, a sensor's last label, or a constant in a rule or query | Lost zeros and digits, exponents, dates, day numbers, capitals and encodings. Numbers are looked up in a sorted list, so a whole column costs no square |
| Its look alone | Exponents, dates, errors, and a serial number that is shorter than its fellows. Only new names, or the warning would never end |
| What watches it | An empty cell that leaves a sensor in nothing, or in no rule though the cell above would put it in one. A relabel that takes it out of its last rule |

"In no rule and no query" alone misses any fleet that has a query of all its sensors. "Would gain a rule from the cell above" alone warns of every door below a vaccine fridge. So an empty cell is taken as meant if some query picks its sensor by label,
and no other sensor has the labels that filling it would give. If every serial number has lost its zeros before the first `check`, nothing shows it, and the depot then rejects the true names.

`check` of 60,000 sensors and 300 queries took 0.82 to 0.92 s of processor time before, and 0.85 to 0.94 s after (three runs each, debug builds).
