# The page's records lost a day's last hour where clocks go back at midnight

**Found by** an outside test with files from the field.

**How it showed.** In Cairo, a thaw in the last hour of a 25-hour day was in neither that day's report nor the next.

**Cause.** The page ended a day at `T23:59:59.999`, which comes twice, and the reader takes the first.

**Fix.** The page searches for the last millisecond that has that date, and sends it as a number.

**Cost.** None.

**Test.** `a_day_ends_with_its_last_millisecond_where_clocks_go_back_at_midnight`.
