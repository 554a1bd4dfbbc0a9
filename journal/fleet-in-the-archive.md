# Which labels a report goes by

**Status.** It stands. [Bugs since](bugs/by-decision.md#fleet-in-the-archive).

**Problem.** `report` took labels from today's fleet folder. A relabel turned December's three hours out of range into "0 s", and put them in the new customer's report.

## What the archive keeps

| Option | For | Against |
|---|---|---|
| The catalog's history, less its tokens | No new format | Its first entry is a whole `Catalog`, whose shape changes with each release. The archive is never migrated. Mappings may name a broker |
| Labels in every section | A reader needs nothing else | A minute of a slow depot is a few readings, and its labels would be most of the object. A sensor that never reads would be in no report |
| **One object for each version, with the sensors that it changed** | Small and plain. A missing one shows, since each names the one before | A reader fetches the founding's object, with every sensor |

The hub that stores it replays the whole history to find the changes. That is one hub for each edit, off its main thread. At millions of sensors it should keep the catalog between edits, and the founding's object should be split by depot.

## Which labels a reading has

| Option | Against |
|---|---|
| Those in force at its own time | A depot that is cut off goes on under the old limits, and lists excursions by them. The report would contradict those |
| Those of the version in force at its log time | A moved sensor's old depot logs for it after that version has taken it away |
| **Those of the sensor's number that it was logged under** | Back-fill that is sent after a relabel has the new labels, as it has in every query |

A column that is added later describes earlier readings too, since adding one relabels nothing. Otherwise `--max max_c` would say nothing of the time before someone thought of that column.

## Where a record is divided

Dividing at the time of the change left readings outside their section, whenever a depot heard late or a logger uploaded afterwards. So the first reading under the new labels divides it. Only within a gap does the change's own time,
so that each owner is shown their part of a silence.

## After a break

A break gave the depot only the fleet at its cursor, from then on. A hub that had not archived the log's earlier part could not tell which fleet that was under, and stored the *whole* piece with none, later readings
included. Seeds 1048, 1179 and 1218 showed those later ones. The earlier ones were excused by the judge, even in a fleet that had never changed.

| Option | Against |
|---|---|
| Take the fleet at the break for all before it | A guess, and wrong across an edit |
| The version in every batch | Exact, but it changes the log, the link, the store and the archive for a case that needs a hole |
| The version at `archived_to` in the cursor, and a bracket | It says nothing of an older hole that is filled later |
| **Since when the cursor's fleet has held, in the cursor** | One bit at each edit. A break keeps it, with whatever its own disk still knows |

What is left is a reading from before an edit, archived only after a break, by a hub that has no unbroken log back to a record of its fleet. Its piece is now cut there, so that it takes no other reading with it.
