# A row can be held for good after a hole

It is [open](../../docs/known-issues/stuck-or-late/a-row-can-be-held-for-good-after-a-hole.md), and no fix has been tried.

**Found by** a review of what the simulator's judges excuse.

**How it showed.** The gap `HeldForGood` counted it, and no known issue named it. The promises let such a window stay unsettled, but not behind.

**Cause.** Nobody has the lost readings' values for the new query, so no current row could be within its bound. A relative bound can likewise shrink below the width that a lost disk left.

**Options.** None has been built. The depot goes on sending live and late readings for those windows, and its hub merges them with its neighbours'. So a row that moved on would hold some of its readings and not others.

| Option | Against |
|---|---|
| Let the row move on, and name the depot in `lacks` | A retired depot's part is exact at its coverage. This one's would be true at no coverage, so the row would be wrong and not just late |
| The query names the depots that lack its first windows, and their layouts begin later | It mends only a query that comes after the break. The catalog would have to change at a break too, and at each log that turns out to be gone |
| The cursor keeps, for each query, the first window that its depot has | This is whole: the depot's measures begin there, and the root shows null coverage before it. It changes the wire, the roots' state, saved totals and how hubs work out values |

**Test.** `known_issue_a_new_querys_window_that_has_a_reading_in_a_hole_is_held_for_good`.
