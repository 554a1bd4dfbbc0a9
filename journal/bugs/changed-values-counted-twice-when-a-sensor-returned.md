# Changed values counted twice when their sensor came back to a depot

**Found by** an outside test of clients and connectors. Two depots shared a broker, and 150 Zigbee sensors moved away and back while each sent three values under one `last_seen`.
One or two of them counted at both depots, 3 ms apart. The root had 453 or 456 readings of 450, in 3 runs of 3.

**Cause.** A broker's reading of a sensor that had left went to intake, and was also kept as a stranger's, on the guess that intake would reject it. Intake takes it if the
new fleet arrives in between, or holds it as pending if it is from before the move. The kept copy was admitted later, and `Changes` took its first value for a change back.

**Fix.** Such a value is kept only once intake has rejected it. If its sensor has come back since the message was read, it is turned away and kept, since earlier values under the same time
may be waiting among the kept. Copies of other readings are duplicates, and are kept as before. The same script then counted 450 in 8 runs of 8.

**Tests.** `changed_values_that_are_pending_count_once_when_their_sensor_returns` counted 6 of 3 before. No test of real processes can place the new fleet inside one batch, so
`only_a_value_that_may_be_a_change_is_turned_away_if_its_sensor_has_come_since_it_was_read` checks just the choice of what is turned away.

**Cost.** A message that is turned away is listed among the dead letters, with that reason, though it counts a moment later.
