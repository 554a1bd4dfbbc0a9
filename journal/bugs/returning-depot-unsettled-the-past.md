# A depot that came back into a row unsettled every window since it had left

**Found by** an outside test of the core.

**How it showed.** A retired depot was put back in the fleet before its machine was on. Every window since its closure turned unsettled, and `covered_to` fell back to that day.

**Cause.** A row knew only the first version that added a depot's sensors and the last that retired them. It also forgot that a depot had been let go.

**Fix.** [One function](../done-with-a-window.md) goes through each spell. The roots keep the version of a depot's return, and windows that had ended by then name it in `lacks` in place of waiting.

**Cost.** Reading a row looks at the sensors of those depots that have left it and come back.

**Test.** `bringing_a_depot_back_unsettles_no_window` and `nor_does_giving_it_a_sensor_in_a_group_that_it_had_left`.
