# Quiet depots and a very large query stopped every alarm

**Found by** an outside test of the core, on real processes and with no fault. One query with an alarm had 200,000 groups and 10 s windows, and 40 depots were quiet.
Another query's breach raised nothing, and `/-/ready` said that the judge failed with "that is over 2000000 rows".

**Cause.** The judge read each query from the last window that every quiet depot had finished, which was 13 windows. That was more than one snapshot may hold, and the error ended the whole round.
A page of small queries could also take in a large one, and so pass the limit.

| Option | Why, or why not |
|---|---|
| No limit for the judge | Memory would grow with the longest quiet spell: an hour of such windows is 72 million rows |
| Pages of groups | It would lose nothing, but `regrouped` needs all of a query's signs at once |
| Only the newest windows that fit | Chosen. The backlog already raises the alarms of older windows |

**Fix.** `Current::of` asks for no more windows than fit, and `Current::pages` reads a large query by itself.

**Test.** `no_page_has_more_rows_than_a_snapshot_however_long_depots_are_quiet`.

**Cost.** Only where the round used to fail. At 200,000 groups ten windows fit, so a group's alarm clears only while all of its depots are covered to within the last eight or nine.
