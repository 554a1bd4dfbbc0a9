# A debt unsettled windows from before its depot joined the row

**Found by** an outside test of the core, and a record of clients' requests.

**How it showed.** A depot got its first vaccine fridge near the end of an outage. On its return ten settled windows came loose, until it had paid.

**Cause.** A late joiner was left out until its cursor was past the window's end. The row then took its own coverage, which was before that.

**Fix.** [One function](../done-with-a-window.md) asks the row's coverage for both.

**Cost.** None.

**Test.** `a_debt_unsettles_no_window_from_before_its_depot_joined_the_row`.
