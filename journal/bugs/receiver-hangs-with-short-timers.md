# With short timers, an alert counted as paged while its receiver hung

**How it showed.** A tester gave Alertmanager timers of 5 s, and a receiver that took connections and did not answer. A brief breach was resolved after 10 s, and nobody was ever paged.

**Cause.** Alertmanager waits at least 10 s for a receiver, whatever its timers, so it had counted no failure yet. With such timers the roots did not wait for a fresh count either.

**Fix.** An alert fires for 20 s at least, and until the failures have been read after that.

**Test.** `with_short_timers_an_alert_has_not_paged_before_a_receiver_that_hangs_would_be_counted`.

**Cost.** With timers under 10 s, a brief alert is resolved up to 20 s later.
