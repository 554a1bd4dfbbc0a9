# A rule ended late after a root had booted in 1970

> **Replaced.** Last present at f9d8a73c. [A rule now starts at the root's cursor, and ends where the depot hears](../rule-times.md).

**How it showed.** In simulated seed 52003017, a rule that was replaced ended 2 s late at one depot, whose clock was true.

**Cause.** The root guesses a depot's log time in two ways, and takes the earlier. One goes by the age of its last report, which a new leader knows only
roughly. The other goes by its lead on the root's time. That lead had been noted while the root carried on from the recorded time, 3 s behind, and was
still used after the hubs' vote had corrected that.

**Fix.** When a leader's time steps, the leads that were noted by it step too.

**Test.** `a_log_is_not_taken_to_be_ahead_of_a_time_that_has_been_corrected`.

**Cost.** A number for each depot in the snapshot.
