# A depot's clock that went wrong twice made its prompt sensors `behind`

**Found** by seeds 8102112 and 7200010. Both shrink to the same three steps. A depot boots with its clock hours fast, so its log is hours ahead. The clock is put right. Then it steps ahead again, past the log.

**Cause.** `LogClock::date` took log time for the true date whenever the wall clock had once agreed with the root and was not behind the log. That is meant for a root whose clock has moved.
But it kept only *that* the two had agreed, and not on what. So it forgot that the log was ahead even then, and every reading seemed hours old when it came. Readings hours in the future would have passed too.

**Fix.** It keeps the time that was agreed, on the monotonic clock. The log is the date only if it is no later than that, or than the root's time. Both plans pass under 24 timings.
