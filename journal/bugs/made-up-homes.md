# A stolen hub could bury a depot's hubs under made-up homes

**How it showed.** Told of a thousand false homes, even on an idle link, a depot had none of its own hubs among the eight that it keeps idle links to. Until
it restarted, it would take minutes to find one after each failure, and the root could not call it away from the thief.

**Cause.** Each home goes to the front of the list, and the depot remembered 1,024.

**Fix.** It remembers four beside the hubs that it was started with. A fifth takes the place of the oldest that it has no link to.

**Tests.** `made_up_homes_do_not_push_a_depots_own_hubs_out_of_reach`.

**Cost.** None.
