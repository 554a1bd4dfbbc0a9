# A row that went from one limit to the other paged nobody

**How it showed.** A tester's fridge read 9 and paged, under `above = 8, below = 2`. Its next reading was -3. Nobody was paged, and the alarm still said that it was too warm.

**Cause.** Both limits are one trouble, and the row was never seen between them, so nothing was news.

**Fix.** A breach on the other side than its alarm's reason names is news, with a new reason and an alert of its own.

**Test.** `so_it_is_if_its_row_goes_from_one_limit_to_the_other`.

**Cost.** If a late window pages for one limit while the present row is past the other, the present one may page once more. Late windows that are judged together are still one page, which names the first.
