# A reading that was logged again after a restart made its sensor active

**Found by** reading each place where a log time is given or the clock leaps, after a report that a sensor had passed for active 3 s too long. Nothing else of that report was kept, so this may not be its only cause.

**Cause.** A depot does not vouch for a sensor that is active only by a reading from before its start, since log time may have left out the downtime. It took that limit from the end of the line.
A restart in the middle of a rebase finds the newest readings on a branch. If those were logged by a fast clock, the clock [moves on to them](log-time-stands-still-after-an-offering.md), and a reading of any age was 0 s old.

**Fix.** The limit also rises to each reading that is offered under a log time which another process gave it.

**Test.** `a_reading_that_is_logged_again_after_a_restart_does_not_make_its_sensor_active`, where a sensor that had been quiet for 30 s was not silent. It passed at first without the fix: the hub took 6 s to notice a short power cut, and the 3 s were over by then.

**Wrong guesses.** Reports at every second beat, and quiet depots. Both keep the freshness of each cursor.

**Cost.** Such a depot's first report waits up to 3 s, as after any restart.

## A second cause

The judge sees such a fault only if the depot is cut off at just the wrong moment. So for 500 seeds it also asked, of every answer, what would be shown if nothing more came. Seed 51216 then failed.
A clock that is up to 2 s short of what has been covered waits for that, but intake does not. It logs just past the seal, so a reading was up to 2 s older than its log time said.
The limit now rises to those readings too. The test is `a_reading_that_is_logged_ahead_of_the_clock_keeps_its_sensor_active_no_longer`. The stricter question was not kept in the judge.
