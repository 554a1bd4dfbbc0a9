# Exports and histories left things out without saying so

Testers found all four.

**`export readings` had only what a moved sensor had logged at its present depot.** A root knows only where a sensor is now. The command now asks every depot of the local network, merges by log time, and names those that it
could not ask. That costs a scan of each log. Test: `an_export_has_a_moved_sensors_past_or_says_which_depot_it_could_not_ask`.

**`export windows` said nothing of lost readings.** It now names each loss that may touch its period, on standard error, and each depot's last reset, since a review showed that its stretch can end long after `reset_at`.
It marks no rows, since a loss is known by log time and not by window or group.
Test: `an_export_of_windows_tells_of_readings_that_may_be_lost`.

**A history was not `incomplete` for up to a minute after its sensor moved off a dead depot.** The hub compared how far the two depots were archived, which is the same until the next piece. It now also asks whether the archive has seen the sensor
at its present depot. Until then, a history that goes past the old depot's archive is `incomplete`, even if nothing is missing. Test: `a_history_is_incomplete_while_the_depot_that_its_sensor_has_left_is_not_archived`.

**`answers?to=T` without `from` had no windows before the last three,** since the range still began where it does by default. It now begins with the first. Test: `a_range_of_windows_may_have_only_an_end`.

A review of these fixes found that [a stay at a depot that is away](stay-at-a-depot-that-is-away.md) was still left out.

A tester also found that `export readings` said nothing of a lost disk. It now names the depots whose logs may lack readings after a reset or damage, and points to `record`.
`an_export_of_windows_tells_of_readings_that_may_be_lost` checks that too.

A tester's reading found three more. `export windows` called percentiles exact, and said nothing of windows that are no longer kept. It now says both on standard error
(`an_export_says_that_percentiles_are_not_exact_and_that_old_windows_are_not_kept`). And the page and `answers` showed a window with no readings as a plain 0, which looks like compliance. Both now mark it
(`a_window_with_no_readings_is_not_shown_as_a_plain_zero`).

A tester of that fix found that an export with only `--to` said nothing if all its windows had expired, since it went by the oldest row. It now says so, and the same test checks that.

**Found by a later tester.** `export readings` said nothing of what retention had trimmed, nor `export windows` of the time before its query was edited. The second now names the query's `since`. The first warns if the depot's log has nothing
of the sensor from before the period, and its history has readings in the month before the export begins. That takes `--network`, since a depot's URL alone gives no history. The tests are
`retention_drops_old_readings_but_none_that_the_root_has_not_confirmed` and `an_export_says_that_percentiles_are_not_exact_and_that_old_windows_are_not_kept`.

For a sensor that has moved, [that warning can be needless or absent](export-of-a-moved-sensor-and-trimming.md).
