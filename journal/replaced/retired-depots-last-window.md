# A retired depot's last window does not settle

**How it showed.** A tester killed a depot, restarted its hub 3 s later, and retired the depot. In each query with a bound, the window that had been open kept its full width, and `settled` stayed false.

**Cause.** `settled` means exact. While a window is open, the root has one interval for all of a hub's depots. The others give their exact parts when they are adopted, and so all the width is
left with the one that is away. Its exact part is on its disk. Its hub knew it, or nearly, and would have parked it a few seconds later.

**No fix is possible.**

| Option | Why not |
|---|---|
| Call the row settled | Its value is not exact |
| Leave the depot out of that window | Its coverage in that row would move backward |
| Have the root keep each depot's exact part | That is relaying, which does not fit the traffic limit |
| Have the hub keep each depot's part on disk | The hub has only an interval for a depot that it has lent a slice, and it may be lost with the depot, as when a site burns |

**Test.** `known_issue_a_retired_depots_last_window_does_not_settle_if_its_hub_failed_with_it`. Exact queries settle, and so do all later windows.
The simulation had excused such a window in silence. It now counts it as `UnsettledAfterRetirement`, and excuses none of an exact query.
