# `undelivered` stood after Alertmanager was back

**Found by** an outside test of paging, against a real Alertmanager.

**How it showed.** An excursion's alert failed during an outage, and was then held for maintenance. The alarm stood for good, and paged through the Alertmanager that it called out of reach.

**Cause.** The pager noted an outcome only when it had sent something.

**Fix.** A round that finds nothing to send clears its failure. What has failed stays due, so that hides nothing, and the sender of alarms tries the same address every 10 s.

**Tests.** `undelivered_clears_when_the_page_that_failed_is_no_longer_due`.

**Cost.** None.
