# Kept readings of requests with keys fell on each other's times

**Found by** an outside test of gateways and clients.

**How it showed.** About 240 of 2,000 lines without times counted, with no alarm.

**Cause.** Each request's were dated a millisecond apart from the time under its key, whatever the request before had taken. That time could also be another item's stated one.

**Fix.** Each gets the first free millisecond from that time when it is admitted (`strangers/spacing.rs`), and a repeat in the file is known by its key. The time under a key is the arrival if a stranger has none.

**Cost.** A repeat that comes after the depot has heard falls on times that are taken. It never counts, but may be rejected as a conflict.

**Test.** `each_kept_line_of_requests_with_keys_counts_once`, `a_kept_reading_without_a_time_does_not_take_that_of_another_under_its_key`.
