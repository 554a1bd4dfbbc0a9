# A maintenance that a page rests on can be dropped, so that its note stops the page

It was closed by [the vault](../vault.md): a whole one loses nothing, and any other restore is [an epoch](../epochs.md), which promises less.

**Found** by reading the code of [the fix for 1,000 windows](dropped-maintenance-let-its-note-stop-a-page.md), which leaves it.

**How it shows.** An excursion whose only note is from a maintenance counts as taken once another window is added.

**Cause.** At 2,000, `window_to_drop` takes the first window that has ended, whatever rests on it. Restored roots may get their windows back before their excursions, so nothing seems to rest on any.

**Options.** To refuse the new window would let one long excursion stop all maintenance. An excursion could instead keep which of its notes were held, which changes the snapshot. Restored roots could drop none until they have caught up.

**Tests.** `known_issue_a_window_that_a_page_rests_on_is_dropped_at_two_thousand` and `known_issue_restored_roots_drop_a_window_that_a_page_rests_on`.
