# An alert that was soon over paged nobody if its receiver was down

**How it showed.** Found by reading. A short excursion's alert fired for ten minutes and was then resolved. If Alertmanager could not reach the pager's
service for those ten minutes, nobody ever heard of it.

**Cause.** That an alert had paged was inferred from time alone.

**Fix.** The leader also reads Alertmanager's counters of failed and successful notifications. An alert has paged only once it has fired for the whole time with no
failure counted. While nothing succeeds it waits for as long as that takes.

**While only some fail.** The counters do not name a receiver. Take an Alertmanager with two webhooks, of which one is down, and an alert that is routed to one of them. Whichever is down, its counters, its status and its list of alerts are
the same, since they count by kind of receiver and its log of notifications has no API. In one case the alert has paged, and if it goes on firing it pages again at each `repeat_interval`. In the other it has not, and
must go on. So any choice is wrong in one of them.

At first an alarm's alert gave up after three hours, about the longest wait that pages nobody twice with the default timers. That chose a missed page over a repeated one. It now goes on, as
[an excursion's does](../knowing-that-an-alert-paged.md). The objection had been that nobody can acknowledge an alarm, so it would fire for good. But an operator can end it, by mending or removing the receiver,
and after three hours `undelivered` says so. Behind a proxy that hides `/metrics`, only time is left to go by.

**Tests.** `an_alert_has_not_paged_while_every_notification_fails`, `an_alert_waits_for_a_receiver_that_is_down`, `an_alert_has_not_paged_while_any_notification_fails_and_operators_are_told_in_the_end`.
The first fix was also tried with a real Alertmanager whose webhook answered 503 for two minutes. Before it nobody was paged. After it the page came once, and was then resolved. The three hours were not tried with a real one.

**Cost.** One more request to each Alertmanager every 10 s. A finished alert is resolved up to 10 s later. While any receiver keeps failing it is not resolved, and pages again at each `repeat_interval`.
