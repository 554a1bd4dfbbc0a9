# A sensor that is brought back pages for its absence

It is open, and no fix has been tried.

**Found by** an outside test of alarms, on real processes.

**How it showed.** A sensor was retired, and brought back some 40 s later. `count(*) … GROUP BY sensor` with `below` paged for a window in which it was not in the fleet. Under a new name it did not.

**Cause,** by the code. `Lifetime::times` is one range, from a group's first sensor to its last retirement. A return erases the gap, so `was_there` holds. A label that comes back, or a move there and back, should do the same, and was not run.

**Test.** `known_issue_a_sensor_that_is_brought_back_is_judged_for_the_windows_that_it_was_away`. It asks `was_there`, and does not go on to a page.
