# A zone's rules travel with the query

**Status.** It stands.

**Problem.** A daily log is kept by local days. Nodes are upgraded weeks apart and governments change the clocks, so two nodes can have different
zone data. If they cut one day differently, a row is wrong and nothing notices.

| Option | Against it |
|---|---|
| Send the name, and refuse peers with another edition | Every new edition would stop a rolling upgrade |
| Depots report quarter hours of UTC, and the root adds them up | 96 times the entries for a day, and no `local_hour` |
| Send the whole TZif file | Every depot would parse a peer's file, most of which is about the last century |
| **Send the offsets since 2000, and the POSIX rule that follows** | A query keeps the rules that it was added with |

**Choice.** The last, which is the only one built. The root that is given a query looks the name up in `jiff`'s database, and nothing else does.
A process keeps one table for each set of rules, so a zone is a pointer. If a country changes its rules, the query is added again with a `from`.

**Where a window begins.** Wherever local clocks enter another multiple of its length. So the day on which clocks go back has 25 hours. A window of up
to an hour also begins where the clocks change, so the hour that comes twice is two windows.

**What is left.** A depot keeps its log back to the start of its oldest open window, so a monthly query keeps up to a month of it.
