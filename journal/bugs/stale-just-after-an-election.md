# One answer just after an election showed half the depots as stale

**How it showed.** In a harsh run with seed 931208, an answer 14 ms after a new leader took over showed 184 of 375 depots as stale. They were covered to under a second before.

**Cause.** A confirmation is judged by the clock of the leader that took it, which a root learns from each read barrier. The root checked that it knew every clock that
it needed just after the barrier, and read the state a moment later. In between, the new leader's first reports were applied. This is inferred from the times in the logs.

**Fix.** The check is made again as the state is read, and the root answers 503 if it fails.

**Tests.** `a_root_that_has_not_heard_the_new_leaders_clock_does_not_show_its_depots_as_stale`.

**Cost.** A request can get a 503, or a stream end, in the first moment of a new leader. Each snapshot takes one more pass over the depots.
