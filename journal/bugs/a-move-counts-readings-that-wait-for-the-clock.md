# A move counts readings that wait for the clock

**Found by** an outside test of the core.

**How it showed.** A depot and its gateway were 12 h fast, so their readings were pending for the `clock`. The sensor was moved, and its new depot logged them at once. Every true reading was then late for 12 h: `latest` showed 4 while the truck read 20.

**Cause.** `routes` passed on every pending reading of a sensor that had left, whatever it waited for, and the receiver takes a passed reading on trust. There was a second way in. A depot that boots fast and cut off accepts such readings, and a move turns them pending with no mark of the clock. Once that clock was corrected, `can_judge_to` was infinite, on the assumption that all that was ahead had been rejected.

**Fix.** `can_judge_to` is never infinite, so any pending reading that is over a minute ahead waits for the `clock`, and `pending accept` leaves it. Nothing that waits for the clock has a route, and nothing is passed on by a depot that has not heard the root's time.

**Not chosen.** The receiver could judge a passed reading as a gateway's. It would then reject readings that had been acknowledged as accepted, including true ones if the network's time is slow.

**Cost.** A reading that a fast clock accepted stays pending at the old depot until its time has come, or an operator discards it.

**Tests.** In `sim/src/cases/fast_clocks.rs`: `a_move_counts_no_reading_that_waits_for_the_clock` and `a_reading_that_only_a_fast_clock_has_vouched_for_is_passed_on_when_its_time_has_come`.
