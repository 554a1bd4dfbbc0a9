# An alert that was soon over paged nobody if its receiver was down

**How it showed.** Found by reading. A short excursion's alert fired for ten minutes and was then resolved. If Alertmanager could not reach the pager's
service for those ten minutes, nobody ever heard of it.

**Cause.** That an alert had paged was inferred from time alone.

**Fix.** The leader also reads Alertmanager's counters of failed and successful notifications. An alert has paged only once it has fired for the whole time with no
failure counted. While nothing succeeds it waits for as long as that takes.

**Still open.** The counters do not name a receiver. If some notifications fail and others succeed, the broken one may be anybody's, and waiting for it would keep every
finished alert firing, and paging again, for ever. So an alert then waits for three hours, which is less than Alertmanager's default time between repeats. Behind a proxy that hides
`/metrics`, only time is left to go by.

**No fix is possible.** Take an Alertmanager with two webhooks, of which one is down, and an alert that is routed to one of them. Whichever is down, its counters, its status and its list of alerts are
the same, since they count by kind of receiver and its log of notifications has no API. In one case the alert has paged, and if it goes on firing it pages again at each `repeat_interval`. In the other it has not, and
must go on. So any choice is wrong in one of them. Three hours is about the longest wait that pages nobody twice with the default timers. With no `/metrics`, a receiver that is down looks just like one that works.
[An excursion now fires in that case until someone acknowledges it](../knowing-that-an-alert-paged.md), so this is left only for alarms.

**Tests.** `an_alert_has_not_paged_while_every_notification_fails`, `an_alert_waits_for_a_receiver_that_is_down_but_not_for_ever_for_someone_elses`.
It was also tried with a real Alertmanager whose webhook answered 503 for two minutes. Before the fix nobody was paged. After it the page came once, and was then resolved.

**Cost.** One more request to each Alertmanager every 10 s. A finished alert is resolved up to 10 s later, and up to three hours later while any receiver is failing.
