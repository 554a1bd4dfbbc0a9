# Restored roots asked again for a history that was waiting for credit

**Found by.** The simulator, in seeds 748 and 1885.

**How it showed.** After a restore under a low limit, every depot was stale for over a minute. Two hubs sent the same 2.8 kB three times.

**Cause.** The roots asked the next hub after 10 s, and then the first again. The answers shared what little credit there was, so each took longer than 10 s.

**Fix.** They wait for as long as they are themselves refusing that hub credit, unless it has been given up on.

**Tests.** `a_history_that_is_waiting_for_credit_is_not_asked_for_again`.

**Cost.** None.
