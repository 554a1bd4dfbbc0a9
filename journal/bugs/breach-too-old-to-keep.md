# A breach in a window that is too old to be kept raises no alarm

**How it showed.** A tester sent a warm reading that was 30 hours late, under a query with windows of 10 s. It counted in `readings`, and raised nothing. One that was 20 hours late did.

**Cause.** The roots keep 10,000 windows, and pass over older ones.

**Still open, and not tried.** What other depots gave to such a window is gone, so a sum or a mean cannot be judged. A count or an extreme that the late part alone takes past its limit could be. That needs the
ledger to hold expired windows until they are judged, with a bound on their memory, and the alarms to read rows that no answer may show. The roots are not the only ones to drop such windows, either: a hub leaves them out of a backlog
(`hub/cohort/backlog.rs`), and that bounds what a long outage costs in traffic. So hubs would have to know each query's limit, and pass on the windows that cross it.

**Test.** `known_issue_a_window_that_is_too_old_to_be_kept_raises_no_alarm`.
