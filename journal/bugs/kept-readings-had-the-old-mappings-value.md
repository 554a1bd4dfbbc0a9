# A new sensor's kept readings counted with the old mapping's value

**Found by** an outside test of gateways and clients.

**How it showed.** One change added a probe and its conversion. 39.2 F counted as 39.2 C: 42 of 83 readings after an outage, and one or two with no fault. A `path` that came with its sensor read nothing of the outage.

**Cause.** A depot kept what the old mapping had made of a message.

**Fix.** It keeps the message, or the line, wherever something in it was passed over, and reads it again with the usual parsers (`strangers/message.rs`). Sensors that intake judged then are left out, and so is a value that counted under a name which has given way.
What the old mapping read is kept too, for a sensor whose mapping is gone by then.

A second change in one outage was still misread, until [the inbox](../the-inbox-is-a-branch.md).

**Cost.** A message with any unused field now takes the second sync. The 64 MiB held 800,000 readings, and hold by estimate 250,000 short lines, or 35,000 uplinks of 1.5 KB. Each tagged line is copied while it is judged. None of that was measured.

**Test.** `a_kept_message_is_read_by_the_mapping_that_came_with_its_sensor`.
