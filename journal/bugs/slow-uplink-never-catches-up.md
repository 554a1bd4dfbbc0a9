# A slow uplink never delivered a large message

**How it showed.** At 16 kbit/s, none of 18,720 acknowledged readings counted, and the depot was welcomed 41 times.

**Cause.** A depot closes a link on which a question has gone unanswered for 6 s, and a hub answered only whole frames. It could not even
see part of one, since a TLS record of 16 KB is read whole.

**Fix.** A backlog's pieces each wait for the last, and are sized to take about half a second. Any long frame is written a packet at a time,
and the hub sends a heartbeat every half second while one is arriving.

**Tests.** `a_report_that_takes_a_slow_link_longer_than_a_depot_waits_for_an_answer_arrives`,
`a_backlog_arrives_over_a_slow_link_that_is_never_up_for_long_enough`.

**Cost.** 22 bytes for every 1,400 of a long frame, which is mostly the archive's, and a round trip for each piece of a backlog.
