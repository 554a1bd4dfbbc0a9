# A log that was ahead ended windows before their time

**How it showed.** A depot booted an hour fast. Rows that only it contributed to were `settled` from the moment that their windows began, at zero,
and were then amended with each reading. An alarm on too few readings was raised at the start of every window.

**Cause.** A window counted as ended once its depots were covered past its end, in log time.

**Fix.** It must also have ended by the roots' time, give or take 2 s. That is the latest time that any leader has shown, so no clock unsettles a row.

Keeping the log from getting ahead is not possible. A depot that is cut off cannot tell an hour of a wrong clock from an hour without power, and
in the second case it must take readings and give them true log times.

**Tests.** `a_depot_that_boots_hours_ahead_settles_no_window_early` and `a_window_that_has_just_begun_is_not_too_low_because_a_log_is_ahead`.

At first that time was counted on at the full rate. A review of the fix found that a leader that booted an hour fast, and was overruled within seconds, then left it an hour ahead
for good. It now gives up one part in twenty, as a log does: `a_root_that_once_booted_fast_does_not_let_windows_settle_early_for_good`.

**Cost.** A field in the snapshot. After a leader has been ahead, and for twenty times as long as its lead, the windows of a log that is ahead too can settle early, and are amended.

## A slow sensor

A sensor with a period is not `silent` for the time that its depot was off, if that log is ahead. That was listed as a bug, but the contract demands it: such a sensor is
silent "once its last `logged_at` is over twice its period plus 10 s behind `time`, and not before twice its period". Here `logged_at` is not behind `time` at all.
It is listed once the depot has run for that long, as `a_slow_sensor_in_a_log_that_is_ahead_is_silent_by_log_time` shows.
