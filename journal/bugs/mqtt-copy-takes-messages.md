# A copy of a depot took half of its MQTT messages, unseen

**How it showed.** A spare machine with an image of a depot's disk was switched on at the same site, with no uplink. 254 of 500 readings counted, and no alarm was raised.

**The cause.** Both have one client id, and a broker gives the session to whoever connected last. No hub ever heard the copy, so none refused it.

**The fix is partial.** After three hang-ups in a minute, a depot reports `shared_session`, which raises the `rejecting` alarm. One that has no hub also leaves the session alone for 15 s at a time.
In the same case 445 of 500 then counted, and the alarm stood.

It cannot be wholly prevented. A depot that restarts during an outage must take messages, and nothing on the site tells it from a copy. What the copy took is in its log, and
`tiertrack log dump` prints it.

**Test.** `another_client_that_keeps_taking_the_depots_session_is_reported`.

**Cost.** `rejecting` has a new reason. A depot with no hub, whose broker keeps hanging up, takes its messages up to 15 s late.
