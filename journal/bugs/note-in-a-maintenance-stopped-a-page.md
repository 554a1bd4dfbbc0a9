# A note that was made in a maintenance stopped a page

**Found by** the simulator with `--only-pages`, in seeds 5004022, 5004210 and 5004523.

**How it showed.** An excursion that ended in a maintenance, or soon after one, did not page, though the only note that counted was made while its page was held.

**Cause.** There were two. A note was judged only by when its author saw the list, which may be before the maintenance.
And only windows that ended after an excursion's start or listing were looked at, while a depot's note is older than both if the readings are dated ahead.

**Fix.** A note stops a page only if that was held at neither of its times. Windows are looked at from the earliest note on.

**Tests.** `a_note_that_is_made_in_a_maintenance_stops_no_page_though_its_author_saw_the_list_before_that` and `a_note_that_is_made_in_a_maintenance_stops_no_page_for_readings_that_are_dated_after_that`.

The first cause was found by reading the code for seed 139. That seed had [another](page-between-two-maintenances.md).

**Cost.** None.
