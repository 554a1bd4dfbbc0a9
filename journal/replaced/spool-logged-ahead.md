# The MQTT spool logged readings before their time, and shut out true ones

> **Replaced.** Last present in release 0.3.0. The spool is gone. What cannot be judged yet is [pending, in the log](../pending-readings.md).

**How it showed.** A tester restarted a depot in an outage, while a gateway's clock was 150 s fast for a minute. When the first of those readings fell due, all 60 were logged, and 29 of the next 80 true ones were rejected.

**Cause.** While the depot's clock was in doubt, a minute's worth left the spool at once, so that it was rewritten only once a minute.

**Fix.** No reading leaves the spool before its time, unless a later one of its sensor is to be logged. A large part now saves its rewrites by being up to a minute late instead.

**Test.** `no_reading_leaves_the_spool_before_its_time_and_shuts_out_a_true_one`.

**Cost.** While the doubt lasts, the readings of a gateway that is steadily fast are logged up to two minutes later than they were.
