# Acknowledging, escalating and maintenance

**Status.** It stands. [Bugs since](bugs/by-decision.md#the-shift).

**The problem.** Acknowledging stopped no page, nothing went on to a second person, and planned work paged the shift.

**Stopping the repeats.**

| Option | Against it |
|---|---|
| End the alert | The pager says "resolved" of a unit that is still warm |
| Add a label to it | That makes another alert, and resolves the first |
| Make a silence | It is state in each Alertmanager, which a new leader would have to find and repair |
| **A second alert, which inhibits the first** | The operator must add one inhibit rule |

A second alert is a function of the record, as the first is, so a new leader or an empty Alertmanager needs nothing more.

**Escalation** by a route with a long `group_wait` does not work: that is waited once for a group, so a later excursion of the same group goes out at `group_interval`. The roots send a third alert once one has waited `--escalate-after`.

**Maintenance** is kept by the roots, and not as a silence, for the same reason, and so that the page can show it. It changes no excursion: it only says when the alert is due.
Only an admin may add one, since it keeps pages from everybody, and it can end at most 400 days ahead.

All three are tested against a real Alertmanager, with the routes in the guide.
