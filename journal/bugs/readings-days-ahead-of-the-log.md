# A clock that was put right in an outage shut its depot out

**How it showed.** A tester had a depot boot with no uplink, and with a clock that had stood still for two days. The clock was then corrected, and the gateway handed over what it had kept. When the link came back,
1 of 28,319 acknowledged readings counted, and the depot stayed stale for good. Its hub kept closing the link with "it has windows open that cannot be".

**Cause.** Only a root steers log time, but intake goes by the wall clock too. So the readings were two days ahead of their log times, and 17,280 windows of 10 s were open there. The catch-up's first step
stopped at such a log time, and a hub takes no more than 10,000 open windows of a measure. Each welcome made the same step again.
Fewer windows were taken, the tester found, but went up in the hub's own report. That kept its other depots stale for a minute or two.

**Fix.** A step does not stop where over 600 values are open in windows that are over an hour ahead. It goes on to where they have ended, which is at the latest where log time joined the root's (`report` in `depot/session.rs`).
That also frees a depot whose log is like this already.

The test showed a second cause. If the corrected clock was between 2 s and 30 s ahead of the root's, the depot took that for proof that its own time was right, and its log time never followed a root that was over
25 hours on. It now does after the usual wait, if its wall clock is that close to the root's (`steer` in `clock.rs`).

**Tests.** `a_backlog_goes_up_as_one_though_its_depots_clock_stood_still_for_hours`,
`log_time_that_is_days_behind_follows_a_root_that_its_wall_clock_nearly_agrees_with` and `a_backlog_counts_though_its_depots_clock_stood_still_for_days_and_was_put_right_in_the_outage`.

**Cost.** All that was logged so far behind goes up as one backlog, and the depot takes no readings while it works that out.
