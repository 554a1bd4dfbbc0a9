# Rows that were held for good after a lost disk

**How it showed.** A depot lost its disk, and was then given a sensor by a move or a relabel. A window of a query that the depot had had no part in before stayed held. Seed 88002040 showed it.

**Cause.** A depot's cursor has the version of its own layout, so it was older than that query. The root took the query for one that the lost disk owed a part to.

**Fix.** A row is held only if one of its sensors at that depot had been added by the version of the lost disk's last cursor. No other can have a covered reading.

**Test.** `a_lost_disk_holds_no_row_for_a_sensor_that_came_after_it`.

**Cost.** The root compiles that depot's layout, when it is about to hold such a row.

## What no fix can free

Take two networks that differ only in one reading's value, and have sent the same bytes. The disk that has it is lost before it is archived. All that is left of them is the same,
so they must show the same row.

- **A query that the disk never reported under.** The reading was covered, and is dated in one of that query's windows. No query of the time need have told anything of its value. So no row
  that covers it is within bound in both networks, and "covered to T" cannot leave it out. Nor can `since` pass over that window, since it may be no later than the next to start.
- **A relative bound that shrinks.** The disk's part of the window was known to within an interval, and the two values lie at its ends. Later readings bring the sum near zero, where
  the bound is less than half that width. No value is within it of both. Exact reports would prevent that, and are what a bound is there to spare.

The one true answer is the row at its earlier coverage, which is what holding it shows. Both are known issues.

## A depot that is brought back

**How it showed.** A tester found that a depot which is retired and brought back had its rows held in the same way, though its disk was whole.

**Cause.** It is reset as it returns, and after a reset no query counted what was logged before.

**Fix.** A disk that has all of the era before the reset works out that era's totals for the later queries, and adds them to its open values and entries (`depot/recount.rs`). Its cursor says that it does. The root
waits for the first report of a depot that it has brought back, and holds those windows only if that does not say so. Until then the depot is no part of those rows.

**Test.** `a_depot_that_is_brought_back_makes_up_a_new_querys_window_that_it_had_read_into`.

**Cost.** A field in a cursor, and one in the root's record of a depot.

**Still open.** The rows are held if that era had a loss of its own, or if the reading is from an era before it. To recount those, a depot would need each era's lost ranges, and the version that each ended under.
That has not been tried. `known_issue_a_depot_that_is_brought_back_twice_holds_a_new_querys_window_that_it_had_read_into` shows it.
