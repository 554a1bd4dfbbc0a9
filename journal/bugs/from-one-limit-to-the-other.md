# A row that went from one limit to the other paged nobody

**How it showed.** A tester's fridge read 9 and paged, under `above = 8, below = 2`. Its next reading was -3. Nobody was paged, and the alarm still said that it was too warm.

**Cause.** Both limits are one trouble, and the row was never seen between them, so nothing was news.

**Fix.** A breach on the other side than its alarm's reason names is news, with a new reason and an alert of its own.

**Test.** `so_it_is_if_its_row_goes_from_one_limit_to_the_other`.

**Cost.** If a late window pages for one limit while the present row is past the other, the present one may page once more. Late windows that are judged together are still one page, which names the first.

**Found by a tester of the fix.** A wide interval that touched each limit in turn paged `possibly_breached` at every swing. Only a certain breach is now news in this way (`an_interval_that_touches_each_limit_in_turn_is_one_warning`).
After two late windows on the other side, the reason was also left on that side. The two causes now take turns, so that each crossing differs from the last (`so_it_is_if_late_windows_were_past_that_other_limit_before`).

**Left open then.** An overdue window that adjoins a breach is taken for the same trouble, whichever side it is on. Comparing sides there would not do alone: the last complete window is still shown, and would page the old limit
again. [Each limit is now a trouble of its own](../alarms-that-were-missed.md).
