# An edited query missed late breaches

**How it showed.** A tester replaced a daily query that had breached with one of 10 s. A breach that a depot then reported late raised no alarm, for the rest of that day.
The same held for a query that was only given another limit.

**Cause.** The windows that have raised an alarm are remembered by the query's name, and outlasted the edit.

**Fix.** They are forgotten when the query is replaced or deleted. With a new limit, the current window is forgotten.

**Test.** `a_window_that_was_reported_hides_no_breach_of_a_new_query_or_a_new_limit`.

**Cost.** A window that is past both the old limit and the new one pages again.

**Found by a tester of the fix.** A new limit did not page again if the window before had been breached too, since the two passed for one trouble going on. The last window that an alarm stands for
is now news when it is reported again. The test is `a_new_limit_is_news_though_the_window_before_was_breached_too`.
