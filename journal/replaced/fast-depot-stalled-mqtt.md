# A message that a fast depot had dated stalled its MQTT

> **Replaced.** Last present in release 0.3.0. The spool is gone. What cannot be judged yet is [pending, in the log](../pending-readings.md).

**How it showed.** A tester rebooted a depot an hour fast with its uplink down. Once it had heard the root, it dropped its MQTT session again and again, and logged nothing more of a sensor that sends no times.

**Cause.** Each such message is dated just after its sensor's last, which was an hour ahead. That cannot be judged while the clock is in doubt, and only readings that came with times went to the spool for it. The error ended the session, for all sensors.

**Fix.** Those without times go to the spool too, each a millisecond after the last. They are logged if their time comes, and are dead letters if the clock is confirmed first.

**Test.** `messages_without_times_that_follow_one_dated_by_a_fast_clock_hold_up_no_others`.

**Cost.** A group with such messages asks the depot's task once more how far it can judge.

**No alarm** told of the messages that waited. They now raise `rejecting` as they go to the spool: see `a_message_without_a_time_that_waits_behind_one_dated_by_a_fast_clock_raises_an_alarm`.

**What is left.** That sensor is still shut out, as by [any reading that a fast clock let in](../bugs/clocks-that-cannot-be-told-apart.md). No fix is possible: a true time would be older than its last, and any later one is known to be an hour wrong.
The test is `known_issue_a_message_that_a_fast_depot_dated_shuts_out_its_sensor`.
