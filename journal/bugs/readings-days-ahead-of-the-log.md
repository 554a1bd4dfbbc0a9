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

## Over a link that keeps dropping

**How it showed.** A tester sent a day of such history, 115,000 readings, over a link of 16 kbit/s that was reconnected every 30 s. After 270 s none of it counted. It took 45 s over a steady link, and 85 s
with a true clock. It was no better before the fix above.

**Cause.** The step does not in fact go in pieces. A report is a backlog if its windows ended long before the *previous* cursor (`is_backlog`), and these all end after it, where log time leaps to the root's.
So it is one message, which begins anew on each link. By reading, a step that is extended past its open windows also runs on to the present, and so may differ from one link to the next.

**What was tried.**

- The extended step was stopped where its windows had ended. That alone helped neither the test nor the tester's case.
- A step was also made a backlog if it has over 4,800 entries whose windows ended over an hour before its *own* end. With both changes the history of the test below arrives, the simulator's other cases of backlogs pass, and the tester's case counts in 43 s.

Both are now in. The second applies only to a step that was extended in this way, so that no other catch-up waits for spare budget where it did not.

**Tests.** `a_history_that_was_logged_by_a_clock_that_stood_still_gets_through_a_link_that_keeps_dropping`, and `a_history_that_was_logged_by_a_clock_that_stood_still_gets_through_a_slow_link` for a link that lasts.
