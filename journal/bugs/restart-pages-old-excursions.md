# A restart of the roots paged old excursions again

**How it showed.** A tester restarted all the roots. Excursions that had paged and been resolved minutes before fired again, and were resolved again.

**Cause.** New excursions are sent with no read barrier, since they are committed facts. But a root can lead while it is still replaying its log, and those excursions were open in the state that it had reached.

**Fix.** A root that begins to lead passes one barrier before it sends any.

**Test.** `roots_that_restart_do_not_tell_alertmanager_that_an_excursion_is_open_again`.

**Cost.** One round trip among the roots, before a new leader's first alert.
