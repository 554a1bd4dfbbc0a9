# MQTT readings that were held for a queue made live sensors silent

**How it showed.** A tester's gateways published 50 readings a second, ten at a time. A fridge that published every second without a time was listed as silent in 48 of 120 answers, and its alarm never cleared.

**Cause.** [The fix for overtaking](mqtt-mixed-messages.md) took steady traffic for a queue, and held the fridge's readings for 5 s at a time. A sensor is silent after 3 s.

**Fix.** The hold is undone, since it also [lost readings](../replaced/held-mqtt-readings-lost-in-a-move.md). That entry has the cost.

**Test.** `messages_that_come_together_are_logged_in_order_before_they_are_acknowledged`.
