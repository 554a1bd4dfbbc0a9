# A message with two subscription ids was garbled

**Found by** an outside test against MQTT 5's text, with a mock broker.

**How it showed.** Good messages were acknowledged and kept as unusable, with two stray bytes before each payload.

**Cause.** `rumqttc-v5-next` counts each id as a byte longer than it is, so it stops before the last properties. Its release 0.35.0 has the same line.

**Fix.** `mqtt/message.rs` reads a PUBLISH with that library's primitives. It replaces the reader that oversized messages had, so their copies are now known too.

**Cost.** A table of eight properties.

**Test.** `the_payload_begins_after_the_properties_whatever_their_order_and_however_many_ids_there_are`.
