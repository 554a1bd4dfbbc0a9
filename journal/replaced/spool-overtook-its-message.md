# The MQTT spool overtook the rest of its message

> **Replaced.** Last present in release 0.3.0. The spool is gone. What cannot be judged yet is [pending, in the log](../pending-readings.md).

**How it showed.** A tester sent 66 readings of a sensor in one message, the last five over a minute ahead, to a depot with a full disk. Once there was room, 61 were rejected as too old.

**The cause.** The five were spooled before the others failed to be logged, and left the spool before the broker had sent the message again.

**The fix.** The spool is written last. The message is not acknowledged until that has worked, and if it comes again, what was logged is a duplicate.

**Test.** `the_spool_does_not_overtake_the_rest_of_a_message_that_could_not_be_logged`.
