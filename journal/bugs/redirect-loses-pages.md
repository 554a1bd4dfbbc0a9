# A redirect in front of Alertmanager lost every page

**How it showed.** A tester put a proxy that answers 301 before Alertmanager. Every alert was committed as paged, nobody was, and `undelivered` was not raised.

**Cause.** The client followed the redirect with a GET, and took its 200 for a delivery.

**Fix.** Only a 307 or a 308 to the same API is followed, since those repeat the POST. Only a 2xx is a delivery.

**Test.** `a_redirect_is_no_delivery_unless_the_alerts_follow_it`.

**Cost.** A proxy that answers 301 or 302 for Alertmanager's status or its `/metrics` now hides them.
