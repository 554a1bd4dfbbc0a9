# A LoRaWAN frame that was delivered twice counted twice

**Found by** an outside test of gateways.

**How it showed.** Two deliveries of one frame, seconds apart, were two readings.

**Cause.** Each has the time at which the server heard it, and the presets ignored the frame's count.

**Fix.** A reading with the same count, bytes and value as one of its sensor's last four, within a minute, is given that one's time. Counts start afresh at a join, so the count alone would drop true readings.

**Cost.** One more sync for each uplink. A repeat still counts if it comes a minute later, across a lost disk or a move, or with no count, which is how The Things Stack sends frame 0.

**Tests.** `a_frame_that_is_delivered_twice_counts_once_after_a_restart_too`.
