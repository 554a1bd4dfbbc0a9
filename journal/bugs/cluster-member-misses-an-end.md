# A member of an Alertmanager cluster kept an ended alert for a week

**How it showed.** A tester cut one member off for nine minutes, in which an excursion ended and the leader restarted. That member went on paging for it.

**Cause.** The state forgets an alert five minutes after any member has had its end. Only the old leader knew that another had not.

**Fix.** A leader that reaches an Alertmanager for the first time, or again, asks what it has. It resolves an excursion that it lists and has nothing more to send for, and an earlier alert of a trouble that it
knows. Keeping every alert until all members had its end was rejected, since one dead address would then fill the outbox and crowd out new alerts.

**Tests.** `an_alertmanager_that_comes_back_with_an_alert_that_the_roots_have_forgotten_is_told_of_its_end` and `only_our_own_alerts_that_are_over_are_ended`.

**Cost.** One request to each Alertmanager after an election or a failure. Behind a proxy that refuses it, it is tried every 10 s, and the alert stays as before.
