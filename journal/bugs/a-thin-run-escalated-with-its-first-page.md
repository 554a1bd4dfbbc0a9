# A thin run escalated with its first page

**Found by** an outside test of excursions, alarms and pages. With `for` and `--escalate-after` both 40 s, operators and managers were paged in the same second.

**Cause.** Escalation counted from the listing, and the wait for proof was left out.

**Fix.** It counts from the end of that wait, which is now kept when a proof ends it early.

**Cost.** If the roots' time steps back over that end, the page waits again, for at most 10 minutes.

**Test.** `late_readings_shorten_a_wait_and_never_prolong_it`.
