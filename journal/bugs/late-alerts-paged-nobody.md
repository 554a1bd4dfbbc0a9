# Late excursions and ended windows paged nobody, and old excursions paged again

**How it showed.** With Alertmanager's default timers, an excursion that was learned of late paged nobody if another unit was already paging
under its rule. Nor did one while the root's clock was behind. A window's alarm paged nobody if it was brief, or if Alertmanager was away. An
alert was dropped after a day without Alertmanager. And every election fired the last day's excursions again.

**Causes.**
- Alerts fired for 60 s. A group that has paged is looked at only every five minutes.
- `endsAt` was by the root's clock, and is judged by Alertmanager's.
- Only an alarm's present state was sent, and a breach in an ended window that was among the current ones was not marked as late.
- The leader dropped `Command::Delivered`, so no delivery was ever recorded.

**Fix.** An alert that must page is owed, in the replicated state, and fires until a leader commits that an Alertmanager has had it without a
break for twice its longest timer (`alarms/contact.rs`, `state/alerts.rs`). That is measured on the monotonic clock. Only then is it resolved, so
no later leader fires it again. The timers come from Alertmanager's status, and alerts are dated by the `Date` of that reply. A further
breach of a row has a label of its own, since Alertmanager would take it for the one that it has paged for.

Grouping by every label would have hidden the first cause, but not on routes that are already deployed, and a regional thaw would be thousands of pages.

A receiver that is down while the alert fires is [another bug](receiver-down-while-alert-fires.md).

**Tests.** `what_was_over_still_fires_when_alertmanager_is_back_whatever_the_clocks_say`,
`each_excursion_pages_once_even_if_it_was_over_before_the_uplink_came_back_with_alertmanager`,
`a_breach_fires_until_it_has_paged_and_the_next_one_is_an_alert_of_its_own`, `an_alert_waits_for_its_alertmanager_however_long_that_is_away`, and those in `contact.rs`.

**Cost.** With default timers, a brief alert is resolved 10 minutes after it fired, where it was one. The leader asks each Alertmanager for its status every
10 s. The state and the verdicts have new fields. Release 0.2.0 recorded no delivery, so the upgrade fires the last day's excursions once more.
