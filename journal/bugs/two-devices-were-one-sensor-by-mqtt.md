# Two devices were one sensor by MQTT

**Found by** an outside test of brokers.

**How it showed.** Two ChirpStack applications each had a device `freezer`. Both counted as one sensor, whatever `sent_by` said, so a freezer at -20 showed 21.

**Cause.** Messages are parsed one by one and then joined. Joining copied an item field by field, and left out its device.

**Fix.** It copies the whole item.

**Cost.** A replaced device now needs `sent_by` by MQTT too.

**Tests.** `messages_that_are_joined_keep_their_devices`
