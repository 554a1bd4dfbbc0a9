# A depot that had been told to hold told of no new excursion

**Found by.** The simulator, when the alarm `unlisted` was built.

**How it showed.** Behind a backlog, or with 5,000 rows waiting for credit, a warm unit paged nobody until all of those had gone.

**Cause.** The hub looked for excursions only in reports that it had taken. A session that holds reads no further in its log, and a backlog's events are kept apart.

**Fix.** The depot's own list follows the log all the same. While it holds, the depot sends the log time of the newest excursion that the roots do not cover and that is not explained.
The hub passes that on once it has waited 10 s, whether or not it lacks credit.

**Tests.** `a_depot_that_has_been_told_to_hold_tells_of_a_new_excursion` and `an_excursion_behind_a_backlog_is_heard_of`.

**Cost.** One new message from depots. History with excursions in it raises `unlisted` while it is on its way, and so does a long catch-up after a restore.
