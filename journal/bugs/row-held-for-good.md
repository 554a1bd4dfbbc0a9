# A row can be held for good after a hole

It is [open](../../docs/known-issues/stuck-or-late/a-row-can-be-held-for-good-after-a-hole.md), and no fix has been tried.

**Found by** a review of what the simulator's judges excuse.

**How it showed.** The gap `HeldForGood` counted it, and no known issue named it. The promises let such a window stay unsettled, but not behind.

**Cause.** Nobody has the lost readings' values for the new query, so no current row could be within its bound. A relative bound can likewise shrink below the width that a lost disk left.

**Fix to try.** Let the row move on with the other depots, and name this one in `lacks`, as for a retired depot.

**Test.** `known_issue_a_new_querys_window_that_has_a_reading_in_a_hole_is_held_for_good`.
