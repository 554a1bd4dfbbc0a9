# A date without dashes was read as 1970

**Found by** an outside test of the operator's tools.

**How it showed.** `pending discard --from 20270109` discarded every pending reading, and `ask` counted the day before.

**Cause.** Any whole number was Unix milliseconds.

**Fix.** On the command line, eight digits are a date. Any other number from 2000 up to the year 2000 is refused, since it is a year, a month or seconds. Smaller ones still mean the beginning, as scripts use them.
A query's `from` needed nothing, since one that old is refused already.

**Test.** `a_date_without_dashes_is_a_date_and_a_year_or_seconds_are_refused`.
