# A maintenance that made room for another let its note stop a page

**Found by** an outside test of pages, with a real Alertmanager.

**How it showed.** There were 1,000 windows. An excursion got a note within one, and outlasted it. Another window was added, the old note then counted, and the alert never escalated.

**Cause.** Room was made by dropping the first window that had ended, though a page rested on it.

**Fix.** Only one that no page rests on is dropped. If there is none, the new window is added all the same. The limit of 1,000 is on those that have not ended.

**Not taken.** Refusing the new window. One long excursion could then stop all maintenance.

**Test.** `a_window_that_a_page_rests_on_makes_no_room_for_another`.

**Cost.** Up to 2,000 windows are kept. At that number the first that has ended [still goes](maintenance-that-a-page-rests-on-can-be-dropped.md). So it does at 1,000 in restored roots that get their windows back before the excursion.
