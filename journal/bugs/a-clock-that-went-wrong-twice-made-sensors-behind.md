# A depot's clock that went wrong twice made its prompt sensors `behind`

**Found** by seeds 8102112 and 7200010. Both shrink to the same three steps. A depot boots with its clock hours fast, so its log is hours ahead. The clock is put right. Then it steps ahead again, past the log.

**Cause.** `LogClock::date` took log time for the true date whenever the wall clock had once agreed with the root and was not behind the log. That is meant for a root whose clock has moved.
But it kept only *that* the two had agreed, and not on what. So it forgot that the log was ahead even then, and every reading seemed hours old when it came. Readings hours in the future would have passed too.

**Fix.** It keeps the time that was agreed, on the monotonic clock. The log is the date only if it is no later than that, or than the root's time. Both plans pass under 24 timings.

**A second cause,** from seed 8200839. The only root had booted years out, so it gave no time, and a depot then booted five hours fast. Nothing contradicted its clock. But the warrant in its welcome is dated by the time that the
roots carry on with, and is signed. Until it has heard their time, a depot now judges by that date whether readings come late.
