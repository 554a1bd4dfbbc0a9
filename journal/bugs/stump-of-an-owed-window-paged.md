# The stump of an owed window raised a false critical alarm

**Found by** a record of clients' requests.

**How it showed.** A depot's link dropped a second into a window that began with readings of 12. On its return a mean that settled at 4.5 paged as 12.3, over a limit of 8.

**Cause.** An overdue window is judged once some depot has finished it. That went by the greatest cursor among the group's depots, which takes no notice of debts, nor of whether that depot had a sensor in the row then.

**Fix.** The alarms ask the [same function](../done-with-a-window.md) as rows do.

**Cost.** A real breach in such a window is raised when it is paid.

**Test.** `the_stump_of_an_owed_window_raises_no_alarm`.
