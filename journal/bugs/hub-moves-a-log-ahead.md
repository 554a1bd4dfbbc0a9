# A hub's key could put a depot's log ahead for good

**Found by** reading the code. [Three bounds were built and undone](what-a-thief-can-still-do.md#tried-and-undone) before anything could be signed.

**How it showed.** A hub added half a day to its heartbeats, to a welcome's cursor, or to the cursor that it reported to the roots. The depot's log followed, and stayed there after the hub was revoked.

**Cause.** An honest depot that has booted with a fast clock has just such a cursor, so nobody could refuse one.

**Fix.** A depot follows [only a time or a cursor that the roots have signed](../roots-sign-what-goes-down.md#the-time), unless its own clock is near. The roots take a cursor that is over a minute ahead only on a *lead*,
which the depot signs when it is welcomed. Without one they recall that hub's depots, which sign again if the first was lost.

A depot that signed for its present log time would let a hub gain that minute at every welcome. So it signs for no more than its clock at its start, or what the roots have vouched for, counted on.

**Cost.** A depot whose log is over 5 s ahead sends a signature and its certificate with each welcome, about 400 bytes, and the roots get that once for each leap. After the roots have been down for over a minute,
its hub's depots may be recalled once.

**What is left.** A hub can put a log a minute ahead, or as far as that depot has itself once been. Roots that have all rebooted, and have yet to choose a time, cannot tell what is ahead, and check nothing.
At first they did, by the time at which they had stopped, and so recalled every honest hub's depots without end.

A depot's own key still can do it, since it says just what a fast clock says. A command to start its log time anew was weighed, and not built. Log time is the order of the log, the key of hubs' copies and of the archive, and the meaning of every
receipt's `through`. Going back would give times that are already covered and archived to other readings, which breaks promise 3 and tells a gateway that unreported readings have counted. To be safe it needs a second name
for the log in all those places, and a new name for the depot is just that: `fleet apply` gives one, and is on the audit log.

**Tests.** The four `a_hub_cannot_move_a_log_…`, `a_hub_cannot_lead_a_clock_astray_in_one_step_or_in_many` and `a_hub_cannot_move_the_roots_time_by_moving_its_own_clock`.
