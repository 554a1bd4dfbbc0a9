# A depot was stale at the end of its backlog, when nothing excused it

**How it showed.** In 22 of 10,000 simulated runs a depot was stale just after its upload of history counted. The simulator allowed it 5 s.
Others were stale during the last hour of a long catch-up.

**Cause.** The report that covers an upload is as old as the upload, and the next came only after the root had confirmed it. And the last
hour could take several steps.

**Fix.** Once the root has all the pieces, the hub asks the depot for its next report, and publishes the backlog together with that. The
step that would leave less than an hour takes it all, and is staged if it is large. The simulator's allowance is gone.

**Tests.** `a_depot_that_comes_back_while_its_backlog_is_staged_is_current_when_that_counts`,
`a_long_catch_up_ends_with_one_step_that_leaves_its_depot_current`, and the simulation.

**Cost.** The wire has `Taken`. A backlog counts a round trip later, or up to 6 s if its depot does not answer. The last hour still takes
several steps if it has over 200,000 entries or a million readings, or if the link has just dropped in the middle of it.
