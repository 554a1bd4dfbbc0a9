# A broker's Server Keep Alive was ignored

**Found by** an outside test against MQTT 5's text, with a mock broker.

**How it showed.** The broker asked for 5 s, and the depot pinged every 15. It was thrown off again and again, lost what was published at QoS 0 meanwhile, and reported `shared_session`.

**Cause.** Of a CONNACK's properties it read only whether ids are available.

**Fix.** A connection has the broker's terms, and both the session and the siren keep to them. A DISCONNECT that gives another reason than a takeover is not counted as one.
A broker still has 15 s to answer, however often it wants pings.

**Cost.** None.

**Test.** `the_depot_pings_as_often_as_the_broker_demands`.
