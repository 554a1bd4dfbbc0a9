# A breach in a window that is too old to be kept raises no alarm

**How it showed.** A tester sent a warm reading that was 30 hours late, under a query with windows of 10 s. It counted in `readings`, and raised nothing. One that was 20 hours late did.

**Cause.** The roots keep 10,000 windows, and pass over older ones. A hub also leaves them out of a backlog, which bounds what a long outage costs in traffic.

**Fix.** The roots judge such an entry as they apply it. If it is past its limit by itself, and no further reading could undo that, it raises the alarm: a count, a maximum or `sum(elapsed)` above, or a minimum below.
A hub does not know the limits, and need not. Of each measure's forgotten windows it passes on the greatest, which is past a limit if any is.

**Test.** `a_breach_in_a_window_that_is_too_old_to_be_kept_raises_an_alarm`.

**Cost.** A backlog has one more window for each measure. The alarm names only one such window for each row and report, and no answer shows it. A hub of 0.2.0 still leaves them all out of a backlog.

**No fix is possible for the rest,** short of keeping every window. What other depots and earlier reports gave to the window is gone. So a mean, a sum, a percentile or a sliding row cannot be judged, nor a count that is past
its limit only together with them. [They now raise an alarm that says so](../alarms-that-were-missed.md).
