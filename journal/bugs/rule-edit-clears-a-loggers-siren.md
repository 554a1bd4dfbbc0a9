# Editing a rule stopped the siren until a logger's next upload

**How it showed.** An outside test of clients and connectors found it. A limit went from 8 to 7 while freezers read 15. Those with `uploads_every` left the siren's list.

**Cause.** A new rule confirmed a run only at a reading that was logged after `since`, or with a `period`, a whole upload later.

**Fix.** With `uploads_every`, a run whose readings already span `for` is confirmed just after `since`.

**Tests.** `a_new_rule_confirms_a_loggers_run_that_is_long_enough_without_waiting_for_its_next_upload`. The property test's and the simulator's judges demand it too.

**A wrong guess.** A sensor with neither column was at first left alone, as its gap would be brief. With a reading every 3 s, the siren had an all-clear for 2.5 s. Confirming its run at `since` would list runs of sensors that
have long been dead. So only its depot lists it, under the id that it will have, until its next reading comes or it is silent: `an_edit_of_a_rule_gives_no_all_clear_while_a_warm_sensors_next_reading_is_due`.
