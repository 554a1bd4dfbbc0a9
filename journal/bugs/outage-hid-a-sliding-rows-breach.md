# An outage hid a sliding row's breach

**Found by** an outside test of alarms.

**How it showed.** A door opened 8 times, and 8 more while its depot was cut off, with a limit of 10 in a minute. At the return the first eight had slid out. No alarm of any kind was raised.

**Cause.** Only the present row is judged, and only entries that had left it raised `too_late`. The rows between were never worked out.

**Fix.** An entry that is 15 s late, or follows an outage that long, has the earlier rows that it belongs to worked out again. One that is past a limit, with no alarm then or now, raises `too_late`.
It is not `breached`, since other depots may have yet to return. Raising `too_late` for every such entry was not taken: it would page after each short outage.

**Cost.** The roots read about three rows' worth of windows for each row that has such an entry. Merging each earlier row afresh would be the square of that.

**Test.** `a_sliding_row_that_was_past_its_limit_only_during_an_outage_is_too_late`.
