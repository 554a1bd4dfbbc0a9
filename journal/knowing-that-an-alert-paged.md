# Knowing that an alert has paged

**Status.** It stands. [Bugs since](bugs/by-decision.md#knowing-that-an-alert-paged).

**Problem.** An alert that is over is resolved once it is taken to have paged. That was inferred from time, and from Alertmanager's count of failed notifications. Reading
Alertmanager's source suggested that a muted alert would pass for paged. We confirmed it against Alertmanager 0.25, with a webhook behind it: under a silence, and under
a mute interval, a breach was resolved after 27 s and 29 s, and nobody was ever paged. An Alertmanager with a private authority could not be reached at all (`UnknownIssuer`).

**How to see muting.**

| Option | Outcome |
|---|---|
| The counter `notifications_suppressed_total` | It is new in 0.27, and does not say whose. One standing silence of someone else's would hold every alert of ours for ever |
| Work out the routes and time intervals from its configuration | That is writing Alertmanager again |
| Require some notification to have succeeded | A receiver with no integration is a legitimate way to discard alerts, and would then hold them for ever |
| Require each alert to be in its list, and not muted | It would catch dropped alerts too. But anything that takes alerts and lists none, as a relay does, would never see one resolved |
| **Hold an alert while its list shows it muted in every group** | Chosen. It is a fact about that alert. An inhibited one is not held, since another pages for it |

The list is read by a task of its own, only while some alert is waiting, and at most a tenth of the time. In the first sketch it was part of the contact that precedes each delivery,
where ten thousand alerts would have delayed the next page.

An alert that is dropped for `--alerts.per-alertname-limit` gets a 200. Its counter now counts as a failure, and raises `undelivered`.

**What was not run.** Only 0.25 could be installed. `mutedBy` (0.28) and `alerts_limited_total` were read in the source of 0.35, and are tested on replies in that shape.

**Where Alertmanager cannot say.** Before 0.28 its list does not show quiet hours. Its counters never say which of two receivers is failing, and a proxy may hide both. Such an
alert is *in doubt*. We weighed firing every excursion until it is acknowledged, which needs no inference at all. But a depot with 600 defrosts would be paged for each again every four hours, on a healthy
Alertmanager. So only an excursion that is in doubt waits for a note, which is the one proof that a person knows. Nobody acknowledges an alarm, so one that is in doubt is still resolved.

**A mistake on the way.** A reload that ends quiet hours made an alert count as paged before its group had been looked at again, so a new configuration starts the wait afresh. The first version treated it as a
restart, which also began an excursion's least minute of firing again. The test of quiet hours timed out on that, and the two are now apart.
