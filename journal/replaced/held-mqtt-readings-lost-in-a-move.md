# MQTT readings that were held for a queue were lost if their sensor was moved

> **Replaced.** Last present in release 0.3.0. A move now [fixes one time](../moved-sensors.md), and depots ask each other what has counted.

**How it showed.** A tester's gateway published 40 readings together without times, and a sensor was moved to another depot. Up to 25 of its readings, acknowledged before the move was asked for, were never logged.

**Cause.** [The fix for overtaking](../bugs/mqtt-mixed-messages.md) acknowledged them and held them in the spool for up to 5 s. They were then judged by the fleet that had come meanwhile.

**Fix.** The hold is undone. What the depot sorts is logged before it is acknowledged. A shorter hold would lose fewer, but still some. To log what is held before each new config, the depot would have to delay that config for the spool,
through failures and restarts, and the hold would still have [made sensors silent](../bugs/held-mqtt-readings-made-sensors-silent.md).

**Test.** `messages_that_come_together_are_logged_in_order_before_they_are_acknowledged`.

**Cost.** Overtaking in a long queue is a known issue again. It takes a sensor that sends its messages in two ways.
