# A log that is ahead stretches cut excursions

**Found by** an outside test of the core.

**How it showed.** A depot once started 12 h fast, for 4 s. A move, a relabel and a retirement then each cut a run of 15 s, and all were listed as ending 12 h later. The log needs ten days to come back.

**Cause.** A cut was at the cursor's log time, while a start is a reading's own time. So were the cuts at a depot's retirement and at a break. The simulator's oracle demanded the log time too, so it could not see this.

**Fix.** The roots note how far each cursor is ahead when it comes (`root/src/state/dating.rs`), and `or_by_rule`, which every such cut passes through, turns the log time into that date. It is the roots who are behind only if the depot's clock and readings both say so, as for explanations. Under 5 s of lead nothing changes. The history's entry for a cut has the date as its time, so a restore gives the same end. A depot cuts its own list by its own date, and then adopts the roots'.

**Not chosen.** The roots' present time is no limit for a depot that is retired or breaks long after its last report. Dates in place of log times in `retired_at` would be compared with events' log times.

**Cost.** Two numbers for each depot in the roots' state, and two for each change of fleet that a log shows while it is ahead. A report that waits at its hub is dated when it reaches the roots. Ends that are already listed stay as they are.

**Tests.** In `sim/src/cases/fast_clocks.rs`: `an_excursion_is_cut_at_the_date_of_the_event_though_the_log_is_ahead` and `a_restore_keeps_the_date_of_a_cut_in_a_log_that_is_ahead`. For a log that is ahead, the oracle now demands an end between the making and the showing of that report (`sim/src/truth/dates.rs`).

Since 0.6, [only a vault keeps ids and ends across a restore](../epochs.md#what-went-and-what-stayed).
