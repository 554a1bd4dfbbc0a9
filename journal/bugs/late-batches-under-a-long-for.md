# Late batches under a query with a long `for` hung a depot

**Found by** an outside test of the system's limits.

**How it showed.** 40 sensors had satisfied a query with `for = "1d"` for 12 hours. 180 kept batches after a live one took over a minute of processor time.

**Cause.** Any late reading within a run that was not yet long enough had the whole run read again, by a search for each reading.

**Fix.** Within the run only the changed readings are judged. If one fails, the run begins at the reading after it. If none does, the log is read only before the run's start, and only if that may have moved.

Rules had a milder form, after an outage that was longer than their `for`. Each late batch read `for` of every warm sensor, in case a page was waiting for proof. None is, if the run is that long on one side of the outage.

**Cost.** None. [The counts](../the-work-of-one-step.md).

**Tests.** `late_readings_within_a_run_cost_nothing_for_its_length`, `late_readings_within_an_excursion_that_is_proved_cost_nothing_for_the_rules_length`.
