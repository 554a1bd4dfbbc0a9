# A slow clock had a changed value rejected

**Found by** an outside test of gateways.

**How it showed.** A cut-off depot booted 78 s slow. A door was shut and then opened under one `last_seen`, and the opening was rejected as a conflict.

**Cause.** Changes were dated only up to a minute ahead of the clock, and only against the log. Intake keeps later readings as pending while its clock is in doubt.

**Fix.** Dating has intake's own limit, and sees what is pending under the message's time.

**Cost.** None.

**Tests.** `changes_under_one_time_are_all_kept_while_the_depots_clock_may_be_slow`.
