# An alarm on `sum(elapsed)` waited for its window's end

**How it showed.** A tester counted the seconds out of range in each day, with an alarm above 5. At 87 there was no alarm.

**Cause.** An open window raises only what more readings cannot undo, and this was judged as any sum is, which may fall.

**Fix.** A sensor's times rise, so elapsed time is never negative. It is judged as a count is.

**Test.** `an_open_window_of_elapsed_time_is_past_an_upper_limit_for_good`.
