# A small correction of the root's clock made a depot stale

> **Replaced.** Last present at f9d8a73c. [Only the roots' clocks decide the time](../network-time.md) now.

**How it showed.** The simulator. A root booted 40 s slow, and a depot with an empty log took its time. When the hubs outvoted the root, answers showed the true time at once, and the depot was stale until it had heard.

**Cause.** Only a step of over a minute was given notice, since depots with true clocks need none.

**Fix.** Each tick tells the leader's clock the slowest log of the depots that are reporting. A smaller step forward is given notice if that is over 2 s behind it, and only until it is not.

**Test.** `a_depot_that_took_a_roots_slow_time_hears_of_its_correction_before_answers_show_it`.

**Cost.** Answers keep the slow time for up to 30 s more, and changes that need the time are answered 503 meanwhile. Each tick takes one pass over the depots.
