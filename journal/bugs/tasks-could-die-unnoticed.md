# A node's tasks could die unnoticed

**Found by** a review of the design. It takes a panic, and none was found.

**How it would have shown.** A depot would take no MQTT message, or sound no siren, while it was ready and `mqtt_connected` was 1. A hub would decode no more of one depot's large frames.

**Cause.** Nobody joined a depot's tasks, or a hub's API and threads. A root stopped watching its own once one had returned.

**Fix.** Each is a duty of [the supervisor](../a-supervisor-for-every-daemon.md), which starts the process again. A panic in one of a hub's threads ends the hub, as one in its main loop does.

**Cost.** None.

**Test.** `a_duty_that_ends_in_any_way_is_named`.
