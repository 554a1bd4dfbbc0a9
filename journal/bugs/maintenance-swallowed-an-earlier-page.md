# A maintenance cancelled the page of an excursion from before it

**Found by** an outside test of paging, against a real Alertmanager.

**How it showed.** A fridge warmed and recovered during an outage. A window was then made for the repair of the uplink. The excursion was listed, and never paged.

**Cause.** An excursion was held for good if the roots *learned* of its end within a window. The same dropped one that began before a window and ended in it, while Alertmanager was down.
And an excursion that was rightly dropped stayed so when late readings widened it beyond the window.

**Fix.** Only the excursion's own times count. See [Which page is owed](../which-page-is-owed.md). One whose notice was dropped is marked, and is judged again when it changes.

**Tests.** `a_maintenance_cancels_no_page_for_the_time_before_it`, and the property `the_last_time_at_which_an_excursion_could_page_has_a_page_unless_someone_took_it`.
`what_ends_within_a_window_never_pages_however_late_it_is_learned_of` demanded the fault, and is replaced by those and `what_has_paged_or_lies_within_a_maintenance_pages_no_more_if_it_ends_there`.

**Cost.** If a window is made before Alertmanager has had a whole `group_interval` for an alert, the excursion pages again at the window's end, as `(over)`.
