# A broker's crash can have its queue count twice

For changed values it was fixed by [stamps in the log](../stamps-in-the-log.md). For messages without a time it is [a limit](../../docs/known-issues/limits.md#gateways-and-brokers).

**Found by** an outside test of clients and connectors. A door opened and shut under one `last_seen` while its depot was off. The depot took that queue, and Mosquitto was killed before its next autosave.
The root counted two openings, and a message with no time was logged twice. It showed in 2 runs of 2. A clean stop of the broker passed.

**Cause.** `Redeliveries` believes only the broker's `dup` mark, and ends a record once a ping shows that the broker has the acknowledgement. The broker has that only in memory.
Its saved queue was never sent, as far as it knows, so it comes with no mark. `time_for` in `gateways/changes.rs` then takes the first value under that time for a change back.

**Why it is open.** No fix has been tried. MQTT does not say that a broker has restarted, or when it saved. To take an unmarked message for a repeat by its packet id and bytes
would drop true readings from any broker that uses ids again, such as a door's next equal pulse. A fix has to keep records for longer than any autosave, and to recognise a replayed run of messages as a whole.

**Test.** `known_issue_a_queue_counts_twice_if_its_broker_crashes_after_handing_it_over`.
