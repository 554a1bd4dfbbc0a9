# A late copy counted again

**Found by** an audit of the limits, and shown by an outside test of brokers.

**How it showed.** Two stalls came between a pulse and its copy, and both counted.

**Cause.** Originals were forgotten by a timer, after 15 to 30 s.

**Fix.** They are forgotten once an answered ping shows that no copy can still come.

**Cost.** A ping a second, while such messages come from a far broker.

**Tests.** `a_message_can_have_a_copy_until_a_ping_shows_that_none_is_on_its_way_however_long_that_takes`
